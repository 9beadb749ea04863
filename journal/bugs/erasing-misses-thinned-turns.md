# Erasing missed the files of turns that had given way

**Found by** an independent tester of the clients.

**Seen.** After 1,150 saves by renaming, `rm --final` left 2 MB of history stored.

**Cause.** Erasing finds the replaced files through the pointer's versions, of which holders keep 1,024.

**Fix.** Each replaced file's own history leads to the next, so a gap is bridged that way. A chain that does not rejoin the list is ignored, since it may have followed a hard link to another name.

**Left at first.** If the very first turn had given way, nothing led to the start of the chain.

**An attempt** had holders keep a file's first empty version besides the 1,024 (`journal/patches/keep-the-first-turn.patch`). The expected failure passed, and `model/thinning.py` with that rule found nothing.
On real processes with three holders of 0.6.0, after 1,200 saves, seven holders had the first turn. After a holder was emptied and the file repaired, it was no longer listed. Why is not known, so the change was left out.

**The cure** is a chain that runs backwards. An entry notes the last file that has ended under its name, and the save that replaces the entry's own file copies that note into its header.
If the pointer's list has a gap, erasing follows the notes from the files that are still listed. It erases the oldest first, so an erasure that is cut off can be repeated.

| Option | Verdict |
|---|---|
| The pointer records its first successor | It would pass the test. But that file expires first, and the rest of its hour is then out of reach. It also keeps that file's key for ever, although the file may live on as a hard link |
| The deciding save reads the predecessor from the pointer's history | One more round trip for each save |
| **The entry carries the note** | Chosen. It adds no save and no round trip, and 43 bytes each to the row and to the replaced file's last version |

The note is masked with the secret of the name's pointer, since a file's own caps must not open its predecessors. A file that lives on under another name is passed over, so the name keeps no key of it.
The field and the section are both optional, so release 0.7.0 can use the same directory. Its saves leave no note, and the files of their turns are found only in the old way.

**Tests.** In `versions/test_by_name.py`: `test_a_final_removal_also_erases_the_files_whose_turns_have_given_way`, `test_forgetting_erases_unlisted_turns_and_spares_a_file_that_lives_on` and `test_only_the_names_cap_opens_a_replaced_files_predecessor`.
They lower the limit to three versions. The cure has not been run with 1,024 on real processes.
