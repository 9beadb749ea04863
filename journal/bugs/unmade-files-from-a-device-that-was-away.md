# A device that had missed a revival still named a directory before making it

**Found by:** an independent tester of the fixes to names.

**How it showed:** The device's first command was `alias create` or `mkdir CAP/x`, and was interrupted. Its repeat said that the name exists,
and `put` into it and `ls -r` above it exited with 3.

**Cause:** The fix in `bugs/unmade-files-after-a-revival.md` chose the order from the views that the device had saved, before it had asked any server.

**Fix:** The edit that adds the name checks again, having read the directory. If it knows of a loss by then, it saves nothing, and the file is made first.
That costs no request.

**Still open:** If the directory's group has kept its disks and the new file's has not, a device that has heard from no such group uses the old order.
`revive -r` makes the file.

**Tried and undone:** Always making the file first. That ends the bug, but every creation then takes three saves, and needs the new file's group before it returns.
On loopback a mount made files in about 1.5 times as long, and directories in 1.3. It also broke `test_a_name_whose_maker_died_is_an_empty_file`.
It was judged too broad a change for a name that holds no data and that `revive -r` mends.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_device_that_hears_of_the_loss_only_as_it_adds_a_name_makes_the_file_first`.
The next one is expected to fail.
