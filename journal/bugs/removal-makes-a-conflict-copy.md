# A removal gives a remaining colleague a conflict copy

Fixed since: [a copy now keeps its original's version](../one-file-through-fresh-keys.md). The rest is as it stood in 0.8.0. Nothing was lost: the edit was in the copy.

**Found by** `sharing/test_folders.py::test_five_colleagues_keep_editing_while_a_sixth_is_removed`, in a full run at a load of about 250 on 32 cores. One colleague's file went back to an earlier content, and her later lines were in a conflict copy.
The same test then passed 24 times of 24, at loads of 50 to 80.

**The likely cause.** After a save of unknown outcome, a folder compares the grid's file with what it sent. If the file has changed and has other content, the save may have arrived and been undone by a colleague, so the folder keeps both (`Steps._confirm`).
A removal copies the file to fresh keys, which looks like such a change. `sync/test_moves_and_unsharing.py` shows this with a save that is cut off. The failed run did not record its save's error, so that it had this cause is inferred.

**A wrong guess:** that the check of the file's names raised an error which is not known to mean "not saved". It raises `ChangedError`, which is.

**Not taken:** believing a copy with fresh keys if it has the last agreed content. That would overwrite a colleague's real undoing, if it came just before the removal. A right fix would check that the copy was made from the very version that the save was built on.

## The mount's traffic, in the same run

`mount/test_costs.py::test_a_small_change_to_a_large_file_moves_less_than_a_segment` failed too. Its limit is 131,072 bytes.
At a load of about 260, 5 of 14 tries passed that limit at `0e5e8ddf`, and 3 of 14 at `14f09b14`. At a load of 55, all of 24 tries moved 120,000 to 122,300. What the extra bytes are was not traced. Neither test was changed.
