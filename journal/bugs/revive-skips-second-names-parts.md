# `revive -r` missed what a file's second name listed

**Found by:** an independent tester of the fixes to names.

**How it showed:** A given-out cap and a register stayed unavailable, with exit 0.

**Cause:** The new walk skipped a file that it had seen before reading the entry's pointers and register.

**Fix:** Every entry is read, and each file is visited once.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_the_walk_finds_what_each_name_of_a_file_lists`. The case that first showed
it passes on real processes.
