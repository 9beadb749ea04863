# `unshare` left links dead for good, and they failed every `ls -r` and `revive -r` (partly fixed)

**Found by:** an independent tester of the fixes to names, as a lead from random histories.

**How it showed:** A directory in the tree had a hard link outside it, so `unshare` left it and asked for a repeat. Its links into the tree said that the file was deleted,
even after the other name was removed and the repeat succeeded. `ls -r` and `revive -r` above them then always exited with 3, and `ls -r` did not say why.

**Wrong guess:** That it took racing or interrupted commands. It takes neither.

**Cause:** Such links cannot be changed at once, since the old caps could read the fresh keys there. But the notes from which a repeat mends them were dropped.
The two commands took a link to a deleted file for something that they had failed to reach.

**Fix:** The notes stay while a directory is left. `ls -r` and `revive -r` name a dead link and pass over it. `ls -r` names every other directory that it cannot read.
A second tester found that `ls -l` still failed, and it now passes over one too. `check -r` and `repair -r` exit with 3, as the manual says for any file without shares.

**Still open:** If one member's `unshare` is cut off and a colleague repeats it, links to the files that had already moved stay dead. No file is lost.
The old file is deleted by then, and only the first member's notes say what it has become. Changing the links sooner would show fresh keys to the old caps, and notes that both
can find would be a new part of the format.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_links_in_a_directory_that_was_left_are_mended_once_it_can_be_unshared`.
`test_and_one_that_a_colleague_finishes` is expected to fail. `test_reviving_trees.py`, `test_a_link_to_what_was_deleted_is_named_and_fails_no_listing_or_revival`.
