# `mv -f` of a link onto its own file ended with an unknown outcome

**Found by:** an independent tester of the fixes to names.

**How it showed:** From another directory the command exited with 5, and left both names. Through a pointer, it put a needless copy into the trash.

**Cause:** A link never takes the place of the file that it leads to, so the move did not find its new name, and took that for a rival's work.

**Fix:** The file's real name counts as the link's new one, so the link just goes, as it does within one directory.

**Test:** `tests/members/test_replacing.py`, `test_a_link_that_is_moved_onto_its_own_file_just_goes`.
