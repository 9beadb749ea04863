# The copy that gives an old file history blocked small edits on four filled disks

**Found by** the author of the fix for [old directories](old-directories-kept-no-history.md), in the simulator. The fix for [old files](old-files-kept-no-history.md) bred it.

**How it showed.** Another program had filled four disks. Cutting an old file to three bytes, which 0.6.0 does there, ended with an unknown outcome, and so did every later edit.
With directories sealed likewise, 0 of 20 removals worked, against 20 before.

**Cause.** Six holders took the resealed copy. It may have been saved, so each later version is built on it, and the other four have no room for that. The earlier tests filled all disks, so no copy stayed anywhere.

**Fix.** The device first asks the holders how much room they have, and makes no copy if one says too little and fewer than seven say enough. Liars cannot bring that about while the other seven answer.
The first rule wanted four to say too little. An independent tester broke it with three filled disks and one server down.
Another showed that the second rule let a restart of 3 s make a file's overwrite final. So files have the first rule again, and there the save fails, which has an expected failure.
Directories keep the second: what they lose is the way back to their old names, while removed files go to the trash.

**What is left.** A disk that fills between the question and the copy. Any large save on four filled disks blocks its file in the same way, until there is room. Six holders have it, so with three liars it cannot be told from a confirmed save, and must not be passed over. That has an expected failure.

**Cost.** One round trip before each such copy.

**Tests.** `tests/versions/test_first_overwrite.py::test_no_copy_is_left_on_six_holders_in_the_way_of_every_edit`, and the last of `tests/versions/test_old_directories.py`
