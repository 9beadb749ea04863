# Some locks on a mount exclude no other device

**Found by** a review of the manual's limits.

**Cause.** A read cap cannot take the lease, and the lock was granted regardless.

**Fix.** An exclusive lock on a file that the mount cannot change fails with `ENOLCK`.

**Left.** A shared one is still granted, since SQLite cannot read without it. Waiting while the lease is held, as a synced folder does, has not been tried; it would shut readers out for as long as a WAL connection lives.
FUSE has no request for a directory's lock, so the kernel grants that by itself.

**Tests.** The last three of `mount/test_lockless_readers.py`.
