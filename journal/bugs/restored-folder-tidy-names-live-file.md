# After a device folder was restored, `tidy` advised deleting a live file

**Found by:** an independent tester of members' devices.

**How it showed:** It said that the cap had never been printed.

**Cause:** A backup had the note of an upload that later ended well.

**Fix:** A note is dropped if its file has a name or an alias. For the others, `tidy` says that the cap may not have been printed,
and to look first.

**Cost:** None.

**Test:** `tests/members/test_old_notes_and_links.py`, `test_tidy_does_not_offer_a_file_in_use_because_of_a_note_from_a_backup`.
The case that first showed it passes on real processes.
