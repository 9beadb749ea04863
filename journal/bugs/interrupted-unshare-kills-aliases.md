# An interrupted `unshare` left aliases and links dead

**Found by:** an independent tester of names and the trash.

**How it showed:** They said that the file was deleted, even after a repeat.

**Cause:** Which new cap stood for which old one was kept only in memory, until the end.

**Fix:** Aliases are changed as soon as their file has moved. For each linked file the old and new index are first noted on the
grid, where a repeat finds them.

**Cost:** `unshare` reads the tree first, and saves once more for each linked file.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_repeat_mends_the_aliases_and_links`. The case that first showed it
passes on real processes.
