# The last saves on substitute folders stay behind after a crash

**Found by** an independent tester of the fix for
[putting-disks-back-loses-new-files](bug-putting-disks-back-loses-new-files.md).

**How it showed.** Ten servers were killed on substitute folders while a large file was appended to, and came up with
their real disks. The file was unavailable.

**Cause.** Its header is logged at once, and its share is copied later.

**Fix.** None. Copying only the changed runs would shorten the lag and not end it. Ending it would make every save in
such a group wait for the key folder's disk, for good if the real disks have died. The shares are still in the
substitute folders, and the handbook now says how to get them back with three of those.

**Cost.** Still open.

**Test.** An expected failure in `tests/simulation/test_server_limits.py`. `test_carried_shares.py` tries the way back.
