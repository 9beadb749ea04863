# After a colleague's move has died, `rm --final` can only warn that the caps still work (cannot be fixed)

**Found by:** an independent tester of names and the trash.

**How it shows:** Sam moves a shared file to a directory that Ann cannot reach, and dies. Ann's `rm --final` removes her name and warns.
The file goes when Sam's devices next use that directory.

**Why no fix is possible:** Take two histories: Sam dies just before the save that makes his new name, or just after. That save is in a
file which Ann cannot read, so all that she can see is the same in both. Deleting is right in the first. In the second it destroys a file
that has a name, and that Sam may have been editing for weeks. One more save before that step only moves the gap. Making the register decide
whether the new name exists would close it, but 0.4.0 shows and uses that name without asking the register.

**Test:** `tests/members/test_known_limits.py`, `test_a_colleagues_move_that_died_does_not_keep_a_file_from_a_final_removal`, which is
expected to fail.
