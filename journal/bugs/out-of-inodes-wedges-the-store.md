# A disk without inodes wedged the store

Found by an independent tester of volunteers' mishaps.

**How it showed.** Deleting files freed no packs.

**Cause.** The store accepted data for a pack that it could not create, and every checkpoint then waited for that.

**Fix.** A disk with under two inodes left counts as full.

**Test.** `tests/store/test_shared_disks.py`: `test_a_disk_without_inodes_counts_as_full`.
