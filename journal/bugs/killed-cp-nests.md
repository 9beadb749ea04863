# After SIGKILL, the repeat of `cp -r SOURCE NEW` could still copy into `NEW/SOURCE`

**Found by:** an independent tester of the fixes to names.

**Cause:** The note of `bugs/repeated-cp-nests.md` names the directory that was made, so it was written after that. A kill between the two left none.

**Fix:** An earlier note has just the command's words. It holds only while the target is an empty directory, and the later note replaces it.

**Cost:** If the first run is killed before it makes `NEW`, and the member then makes that by hand, the same command fills `NEW` and not `NEW/SOURCE`.

**Test:** `tests/members/test_repeated_copies.py`, `test_it_goes_on_if_the_first_run_died_as_it_made_the_directory`.
