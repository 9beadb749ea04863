# A repeated `cp -r` left directories at mode 0700

An independent tester of devices found it. After Ctrl-C and a repeat, nobody else could enter the tree.

**Cause.** Directories got their modes at the end, and the repeat took them for the user's own.

**Fix.** They are made with their modes, plus the owner's rights until the end.

**Test.** `tests/members/test_copying_overlaps.py`.
