# An open link kept showing a replaced file

An independent tester of the connectors found it. After `sed -i`, new opens of a link showed the old text, and their
writes were dropped.

**Cause.** All nodes of a replaced file were marked as removed, also that of a link which still had its name.

**Fix.** Such a node is only detached, so the name gets a new one. Its saves are sent or fail.

**Test.** `tests/mount/test_open_files.py`.
