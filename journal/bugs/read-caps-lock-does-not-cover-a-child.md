# `flock -s f cat f` through a read cap printed half of a change (part of K17)

**Found by** an independent tester of the clients. Another device locked the file after the reader had, and saved half. 0.6.0 does the same.

**Cause.** A read cap can write nothing, so no writer can learn of its lock. The descriptor that holds the lock keeps its version, but `cat` opens the file anew, and every open gets the newest.

**Open.** That open is the same call as an unrelated program's. Giving it the locked version would be an old read for as long as anyone there keeps a lock, and refusing it would shut those programs out.
Refusing readers of a read-only mount was tried for K17, and broke programs that had worked. `flock -s 0 <f` and then reading that descriptor is safe.

**Test.** `mount/test_lockless_readers.py::test_a_child_of_its_holder_reads_no_half_of_a_later_change`, which is expected to fail.
