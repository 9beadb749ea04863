# A removal gives a remaining colleague a conflict copy

Fixed since: [a copy now keeps its original's version](../one-file-through-fresh-keys.md). The rest is as it stood in 0.8.0. Nothing was lost: the edit was in the copy.

**Found by** `sharing/test_folders.py::test_five_colleagues_keep_editing_while_a_sixth_is_removed`, in a full run at a load of about 250 on 32 cores. One colleague's file went back to an earlier content, and her later lines were in a conflict copy.
The same test then passed 24 times of 24, at loads of 50 to 80.

**The likely cause.** After a save of unknown outcome, a folder compares the grid's file with what it sent. If the file has changed and has other content, the save may have arrived and been undone by a colleague, so the folder keeps both (`Steps._confirm`).
A removal copies the file to fresh keys, which looks like such a change. `sync/test_moves_and_unsharing.py` shows this with a save that is cut off. The failed run did not record its save's error, so that it had this cause is inferred.

**A wrong guess:** that the check of the file's names raised an error which is not known to mean "not saved". It raises `ChangedError`, which is.

**Not taken:** believing a copy with fresh keys if it has the last agreed content. That would overwrite a colleague's real undoing, if it came just before the removal. A right fix would check that the copy was made from the very version that the save was built on.

**Reproduced later** by stopping each server at random, for half a second on average, while the test ran. On 0.8.0 one run of 14 failed in the same way. With the fix, none of 30 did.

The mount's traffic test, which failed in the same full run, had [other causes](mounts-traffic-test-counted-the-load.md).
