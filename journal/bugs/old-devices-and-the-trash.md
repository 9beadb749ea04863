# A device of 0.3.0 removes for good, and can cut a trash off (partly fixed)

**Found by:** the list of known bugs, from the changelog. The last row was shown with the real release; the others are from reading the code.

All of these are acts of the old release's own code, with a write cap. Servers cannot tell a directory from any other file, or a
deletion that was meant from one that was not, and may not refuse a signed version.

| 0.3.0 | Why today's code cannot help |
|---|---|
| Removes for good | It deletes the file. Nothing is left to restore |
| Frees a held row in `tidy` | The same. The row is held for half a second, unless there is no room for a trash |
| Loses an edit made through a cap during its rename | It empties the replaced file without a look |
| Drops a tree into a ring | `tidy` already gives such a tree a name, if an alias or a link still has its key. Otherwise nobody has the key |
| Deletes or unshares a directory that has a trash | See below |

That trash is still on its users' lists, so `tidy` could hang it into `home:`. But it looks exactly like the trash of a directory that a
colleague has removed with 0.4.0 or later, under a parent that this member cannot reach. `trash empty home:` would then destroy what the
colleague can still restore. So it gets no name.

**Fix:** `tidy` prints the read cap of such a trash, and changes nothing. `ls` shows what is in it, and `cp -r` copies that out.
`trash restore` cannot find it, since 0.3.0 leaves nothing that says which path it had.

**A first fix did harm.** It printed the write cap and advised `mv`. An independent tester of the fix moved out a directory that had been removed from the
bottom up. That is a listed trash itself, so its files gave way to the next save at a full quota, under their new names.

For names of over 236 bytes, see `bugs/cp-skips-long-names-in-a-trash.md`.

**Test:** `tests/members/test_trash_commands.py`, `test_tidy_leads_to_a_trash_whose_directory_has_gone_without_it`.
`test_a_trash_keeps_its_path_when_0_3_0_deletes_its_directory`, in `test_known_limits.py`, and the one after it are expected to fail.

A directory format that 0.3.0 refuses would stop all of this. It would also lock out 0.4.0, which reads the same format.
