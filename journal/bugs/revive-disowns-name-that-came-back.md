# A file that was moved away and back in a revived directory's lost changes has no owner (cannot be fixed)

**Found by:** an independent tester of the fixes to names.

**How it shows:** `revive` makes its only name a link, so `rm --final` frees nothing and ends no cap.

**Cause:** The fix in `bugs/revived-name-deletes-moved-file.md`. The move away left its trace, and the move back is on the lost disks.

**Why no fix is possible:** Compare a file that is still in a directory which the member cannot reach. The revived directory, the file and
the first register are the same in both cases, and the second register's key follows from a directory and a token that nothing records.
Owning the file would delete it in that case, which is the worse of the two. So the fix stays.

**What changed:** `revive` names each entry that it makes a link, and `rm --final` of a link says that the caps still work. `rm CAP` deletes the file.

**Test:** `tests/members/test_reviving_trees.py`, `test_the_member_is_told_of_a_name_that_has_become_a_link`.
`test_a_name_whose_return_is_lost_too_still_owns_its_file` is expected to fail.
