# Two programs on one device locked different views of a database

An independent tester of the connectors found it. SQLite in WAL mode lost committed rows.

**Cause.** Each view was brought up to date only at its first lock, and both shared one lease.

**Fix.** All who hold locks under a lease share one view, and so do the other descriptors of a process with an `fcntl`
lock, since SQLite locks once for all its connections. A write drops the other nodes' pages. Making the second program
wait would have been simpler, but in WAL mode it would wait for as long as the first is connected.

**Cost.** A second program's lock fails with `ESTALE` if the file was saved without a lock while the first holds one.

A second tester found that dropping a page which a mapping had changed brought it back whole, over the other node's
write. Only the bytes that the mapping has changed are now taken, which costs a read before each write to such a view.

A third found two more ways. A plain write now wins over an older mapped one. And since the kernel zeroes a mapped page
from the end that it knows, zeros over another node's append fail with `ESTALE`.

**Test.** `tests/mount/test_locked_content.py`.
