# `revive CAP FILE` parted a cap from its name

**Found by:** an independent tester of names and the trash.

**How it showed:** The cap and the name showed different files, and the next save destroyed the copy.

**Cause:** The data was written into a file of which only a pointer was left.

**Fix:** A pointer is revived as a pointer, and the data goes to the file that it leads to. The first attempt had read the data to
its end by then and saved an empty file, which the case's script did not notice and the test did.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_cap_that_is_a_pointer_stays_with_its_name`. The case that first showed
it passes on real processes.
