# Some locks on a mount exclude no other device

**Found by** a review of the manual's limits.

**Cause.** A read cap cannot take the lease, and the lock was granted regardless.

**Fix.** An exclusive lock on a file that the mount cannot change fails with `ENOLCK`.

A shared one could be granted between two saves of a writer's turn, and so show half a change. Each version that is saved under a lock names the lease, so the reader now waits until it has seen the lease free, or unchanged for a term, and then the same version again.
SQLite databases are exempt: their logs make them whole, and a WAL connection would shut readers out for as long as it lives.
We first knew them by the mark of their side. A database that was made on a mount has none, so its readers waited, and two older tests hung. They are now known by their first bytes, and the `-shm`, which SQLite locks too, by its name. A tester of the fix found DuckDB shut out in the same way.

**Cost.** Two more reads for a shared lock through a read cap, on a file that was ever saved under a lock. A writer that locks again within 20 ms keeps readers waiting, as it does other writers.

**A lock under which nothing had been saved yet** was invisible, since only such a save named the lease. The first exclusive lock of a file now does so, by one save that changes neither content nor time. Later locks cost nothing more.
Empty files are spared that, because programs make them as lock files by the thousand. A reader's lock on one can only be meant to guard other files, so it is refused, except at SQLite's offsets.
Refusing every shared lock but a database's would have been simpler. It would stop programs that lock the very file which they read, and those get a right answer: the version from before the next writer.

**Left.** A reader cannot keep a later writer out. That would take a save, and a read cap signs nothing. If it could, any reader could block a file's writers for ever.
FUSE has no request for a directory's lock, so the kernel grants that by itself.

**Tests.** The tests of read-only mounts in `mount/test_lockless_readers.py`.
