# A killed `mkdir` left an unavailable name

A known issue (K62).

**Cause.** A name came before its file unless the device knew of lost disks. It heard only from the directory's group, and the new file's might have lost them. There a file that was never made is unavailable.

**Fix.** The new file's group is asked first, if it has other holders than the directory's. If it cannot say, the file is made first. A first version failed there, which `simulation/test_missing_trash.py` showed.

**Cost.** Above ten servers, a round trip for each `mkdir` and each new file on a mount. On ten, none.

**Test.** `members/test_reviving_trees.py::test_so_does_one_whose_directory_is_in_a_group_that_lost_nothing`.
