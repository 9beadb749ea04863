# A synced folder read all of a change log that another writer had made huge

**Found by** a [reading of the code](../security-reading.md).

**How it showed.** With the log extended to 1 GiB, `sync --once` took 1.2 GB of memory. It now takes 47 MB.

**Cause.** Listeners read only the first 4 KiB, but announcing used `update`, which reads everything.

**Fix.** Announcing reads the same 4 KiB, and replaces the log.

**Test.** `tests/sync/test_listening.py`: `test_a_log_that_another_writer_has_made_huge_is_cut_back_without_being_read`.
