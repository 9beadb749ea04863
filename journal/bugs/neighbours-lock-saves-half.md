# A lock on one file saves half of another program's write beside it

**Found by** an independent tester of the mount's fixes. An SQLite `SELECT` published half of an unrelated `cp`.

**Cause.** Everything in a directory is saved before a lease goes back, since a lock file may guard any of it. The whole file follows at its `close`.

**Tried in vain.** The mount cannot tell which writes a lock guards. What is safe in both cases is to keep the lease until other programs' changes have been saved by their own `close`, `fsync` or pause.
We built that. On two real mounts it kept the old version whole beside a `SELECT`, where the unchanged code showed "new old".
But a program that had opened a log with `open(name, "w")`, and wrote a line each second, then kept every other device out of the database beside it until it ended:
a query there took 25 s instead of 0.07 s, and would wait for ever beside a daemon. A limit on the wait brings the bug back for any longer copy.

Saving only the lockers' own files would miss a worker that writes for the locker. The next device to lock would then read old data, which is worse than what a local disk shows here too.

**Open.**

**Test.** `mount/test_lockless_readers.py::test_a_lock_on_a_neighbour_saves_no_half_of_another_programs_write`, which is expected to fail.
