# A save into a removed directory deleted that directory

**Found by:** an independent tester of names and the trash.

**How it showed:** The save was refused, and the work of a second before was gone.

**Cause:** Only an entry that held the very file was spared.

**Fix:** An entry is also spared if a file is being saved into it, if it is being unshared, or if the member has an alias for
something in it.

**Cost:** Such an entry keeps its space until it expires or is emptied.

**Test:** `tests/members/test_giving_way.py`, `test_a_removed_directory_does_not_give_way_to_a_save_into_it`. The case that first
showed it passes on real processes.
