# After a cut-off move, removing the old name ended a live file's cap

**Found by:** an independent tester of names and the trash.

**How it showed:** Once the trash was emptied, the cap said that the file was deleted.

**Cause:** Freeing a row deleted its pointers although the file lived on at the move's destination.

**Fix:** Such pointers are listed as the file's strays, and deleted with it.

**Cost:** Deleting a file looks for that list, alongside its lease. Release 0.4.0 does not know the list, and leaves about 16 kB
if it deletes such a file.

**Test:** `tests/members/test_sleeping_commands.py`,
`test_a_cap_outlives_a_move_that_died_and_the_old_name_and_ends_with_the_file`. The case that first showed it passes on real
processes.
