# A lock on one file saves half of another program's write beside it

**Found by** an independent tester of the mount's fixes. An SQLite `SELECT` published half of an unrelated `cp`.

**Cause.** Everything in a directory is saved before a lease goes back, since a lock file may guard any of it. The whole file follows at its `close`.

**Open.** No fix has been tried. Saving only the lockers' own files would miss `flock FILE COMMAND`, where a child writes.

**Test.** `mount/test_lockless_readers.py::test_a_lock_on_a_neighbour_saves_no_half_of_another_programs_write`, which is expected to fail.
