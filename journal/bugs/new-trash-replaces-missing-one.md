# Open: a trash that is begun while its disks are missing replaces the real one

Found by a developer, while fixing [the same fault in the list of aliases](unmounted-disks-cost-all-aliases.md).

**How it showed.** In the simulator, on 40 servers. The ten holders of a directory's trash start on empty folders, while the directory
itself works. A removal there makes a new trash. When the disks are back, the earlier removals are not listed and cannot be restored.

**Cause.** `Table.make_and_edit` takes `UnvouchedError` for "never made", and the new file's number is above the real one's.

**Fix.** None yet.

**Tried or weighed in vain.** Refusing to make the trash would end restores for good in a group that has really lost its disks.
Leaving the rows held in the directory, as is done over quota, would cover `rm`. But restoring, `rmdir` and `unshare` need them filed,
so `revive` would have to begin the trash.

**Test.** `tests/simulation/test_revivals.py`: `test_a_trash_that_is_on_missing_disks_is_not_replaced`, expected to fail.
