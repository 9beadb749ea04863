# An open went through a symlink that had just been switched

Found by an independent tester of the clients. For a second after another device had switched `current` from `v1` to `v2`, reads gave `v1`'s files, and writes overwrote them.

**Cause.** An open checks the directories above its file. A symlink on the way is none of those, and was answered from memory.

**Fix.** Reading a symlink asks the grid for it and for the directories above it. Checking in the lookup would have made `ls -l` ask several times for each.

**Cost.** A round trip for each symlink that is read or followed.

**Test.** `tests/mount/test_open_files.py`.
