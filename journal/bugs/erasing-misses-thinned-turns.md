# Erasing missed the files of turns that had given way

**Found by** an independent tester of the clients.

**Seen.** After 1,150 saves by renaming, `rm --final` left 2 MB of history stored.

**Cause.** Erasing finds the replaced files through the pointer's versions, of which holders keep 1,024.

**Fix.** Each replaced file's own history leads to the next, so a gap is bridged that way. A chain that does not rejoin the list is ignored, since it may have followed a hard link to another name.

**Left.** If the very first turn has given way, nothing leads to the start of the chain.

**An attempt** had holders keep a file's first empty version besides the 1,024 (`journal/patches/keep-the-first-turn.patch`). The expected failure passed, and `model/thinning.py` with that rule found nothing.
On real processes with three holders of 0.6.0, after 1,200 saves, seven holders had the first turn. After a holder was emptied and the file repaired, it was no longer listed. Why is not known, so the change was left out.

**Test.** `versions/test_by_name.py::test_a_final_removal_also_erases_the_files_whose_turns_have_given_way`, whose second case is expected to fail.
