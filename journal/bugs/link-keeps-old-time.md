# A link kept its old time after its file was saved by renaming

**Found by:** an independent tester of the clients.

**How it showed:** rsync skipped a change that kept the size.

**Cause:** A time that was set holds for a sequence number, and the link's pointer led to another file with the same number.

**Fix:** The number counts only for the entry's own file. Through a pointer, the version's time stands for it.

**Cost:** None.

**Test:** `tests/members/test_old_notes_and_links.py`, `test_a_links_time_changes_when_its_file_is_saved_by_renaming`. The case
that first showed it passes on real processes.
