# A tree from before history could not be restored (K101)

**Found by** an independent tester of the first fix for [old files](old-files-kept-no-history.md).

**How it showed.** On an upgraded grid, one added or renamed name made `restore --at` refuse the whole tree, unless its member had run `history --on`.

**Cause.** No change of a name sealed its directory again, so holders could not keep the version before.

**Fix.** An edit that changes a name or a mode in such a directory first saves a resealed copy, and then runs again. That is decided where all commands' edits pass, since the first attempt marked callers one by one and missed some.
A trash is known by the labels of its names, and gets none. An independent tester showed that one hash in eight looks like a label, so the rule now also goes by the other names on the pages that were read, and by whether a name goes to a trash.
A directory with only such names still passes for a trash when one is added, which has an expected failure. Only a mark in the header could tell them apart.

**Wrong guesses.** The first rule was "unless a labelled name is set". Giving way puts a row back without setting a name, and gave a trash history. A count of the copies made on grids that always had history showed that.
The first form also made `rm` fail on four filled disks: see [the copy that six holders took](a-refused-copy-blocked-small-edits.md).

**Checked** on real processes, on a grid founded by 0.5.0: after overwrites, renames and new files through a mount and a synced folder, and after killed moves, each tree was restored whole. Release 0.6.0 read and changed the result.

**Cost.** The first change downloads and uploads the directory once more. A device with 0.6.0 still changes it for good.

**Tests.** `tests/versions/test_old_directories.py`
