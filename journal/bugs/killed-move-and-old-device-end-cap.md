# A 0.4.0 device ended the cap of a file whose move had been killed

**Found by:** an independent tester of the fixes to names.

**How it showed:** Its `tidy` deleted the pointer of a file that had its new name.

**Cause:** The fix of the shared pointer kept the pointers in the old name's row for a moment, and 0.4.0 frees those with the row.

**Fix:** They are packed into a field that 0.4.0 does not read there.

**Cost:** If 0.4.0 frees such a row, the pointer works on, but its 6 kB are never freed. After such a kill `tenfold cap` still
prints another cap, and `unshare` does not mend an alias of the old one.

**Test:** `tests/members/test_sleeping_commands.py`,
`test_a_move_that_died_leaves_no_hidden_row_with_which_an_older_release_would_delete_the_cap`. The case that first showed it
passes on real processes.
