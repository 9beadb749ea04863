# Some locks on a mount exclude no other device

**Found by** a review of the manual's limits.

**Cause.** A read cap cannot take the lease, and the lock was granted regardless.

**Fix.** An exclusive lock on a file that the mount cannot change fails with `ENOLCK`.

A shared one could be granted between two saves of a writer's turn, and so show half a change. Each version that is saved under a lock names the lease, so the reader now waits until it has seen the lease free, or unchanged for a term, and then the same version again.
SQLite databases are exempt: their logs make them whole, and a WAL connection would shut readers out for as long as it lives.
We first knew them by the mark of their side. A database that was made on a mount has none, so its readers waited, and two older tests hung. They are now known by their first bytes, and the `-shm`, which SQLite locks too, by its name. A tester of the fix found DuckDB shut out in the same way.

**Cost.** Two more reads for a shared lock through a read cap, on a file that was ever saved under a lock. A writer that locks again within 20 ms keeps readers waiting, as it does other writers.

**Left.** A reader cannot keep a writer out, nor see a lock on a file that was never saved under one, such as an empty lock file. The first has no fix: it would take a save, and a read cap signs nothing. If it could, any reader could block a file's writers for ever.
The second would need every lock to save its file.
FUSE has no request for a directory's lock, so the kernel grants that by itself.

**Tests.** The last four of `mount/test_lockless_readers.py`.
