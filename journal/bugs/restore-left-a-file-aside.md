# A restore left a file as `.restoring-…`

**Found by** an independent tester of the core, in a recorded run.

**Seen.** After `rm --final` of a subdirectory and `mv -f a c`, a restore printed `skip c`, and left that file under a hidden name for good.

**Cause.** What may have been in an unreadable directory is spared. It was even if the old tree needed its name, and was then set aside with nowhere to go.

**Fix.** Such a file goes to the trash, and the restore says so.

**Test.** `versions/test_by_name.py::test_so_does_one_that_may_have_been_in_a_directory_that_is_gone`.
