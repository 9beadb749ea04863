# A WebDAV lock's holder overwrote a colleague's save

An independent tester of the connectors found it. After another client's `GET`, under a directory's lock, and when
saving by `MOVE`.

**Cause.** One expected version was kept for each locked file, which any `GET` moved and only `PUT` checked.

**Fix.** Each lock keeps the versions that its holder has seen, of all that it covers. `PUT`, `MOVE` and `COPY` check
them. For `MOVE` and `COPY` that is just before the change, and not within it.

**Cost.** Locking a directory reads its whole tree.

**Test.** `tests/mount/test_webdav_conditions.py`.
