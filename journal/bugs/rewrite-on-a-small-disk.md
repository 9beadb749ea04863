# A rewrite on a small disk erased all of a file's history

**Found** by an independent tester of the store: 11 MB shares on disks of 40 MB, which ended two thirds empty.

**Cause.** A replaced copy takes its room twice while it is put on the shelf. When that passed nine tenths of the disk, the version was dropped with all that lay on it.

**Fix.** Settling may use nearly all free room, and nothing gives way to it. Holds end file by file, and oldest first, when room is short. Dead bytes are freed before any version gives way.
What still does not fit stays held, and is listed and served from there. It gives way after the shelf's versions, and only if the room is needed.

The first attempt moved all of a file's holds or none. On a nearly full disk none then ever moved, and `test_history_gives_way_on_disks_that_fill` failed.

**Cost.** Versions that stay held are not closed on the disk, and do not count towards the allowance. A file has at most 256 such holds.

**Tests:** `tests/versions/test_small_disks.py`.
