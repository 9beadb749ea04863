# A WebDAV lock's holder overwrote a colleague's save

An independent tester of the connectors found it. After another client's `GET`, under a directory's lock, and when
saving by `MOVE`.

**Cause.** One expected version was kept for each locked file, which any `GET` moved and only `PUT` checked.

**Fix.** Each lock keeps the versions that its holder has seen, of all that it covers. `PUT`, `MOVE` and `COPY` check
them.
A save that comes while a `MOVE` is under way refuses it, or becomes a conflict copy.

**Cost.** Locking a directory reads its whole tree.

A second tester found that renaming a folder counted as reading it. Only versions that the holder has seen move along.

**Test.** `tests/mount/test_webdav_conditions.py`.
