# Removing a link to a closing directory from inside it never ended

**Found by:** the random histories of the trash, one seed in 600.

**How it showed:** The removal saved the directory again and again.

**Cause:** The fix of two removals at once stops a closing directory's deletion by a save. A link had copied the mark, and led to
the directory that was being edited.

**Fix:** Only a counted name of another directory does that, and a link no longer copies the mark.

**Cost:** None.

**Test:** `tests/members/test_sleeping_commands.py`,
`test_a_link_that_was_made_to_a_closing_directory_can_be_removed_from_inside_it`.
