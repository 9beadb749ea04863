# What is moved out of a share stays open

A known issue (K38), and still open. The cap that a sharer has kept is the file's own, and a rename is promised to keep that working. An editor's save and `mv secret note` are the same calls, and the old cap is promised to show the result. No fix keeps those promises.

| Attempt | What it broke |
|---|---|
| Unshare after the move | It closed the leak, but ended the moved file's caps (`test_tidy_opens_a_ring`, and two more in `members/test_moves_live.py`). Unsharing also erases history and sends the whole tree |
| Refuse the move | The same three, and one in `versions/test_by_name.py`. No file could be claimed by moving it |
| End a given cap at a rename over its file | Every save by renaming cut colleagues off: the first eight cases in `members/test_renames.py` |

What leaves a share is now noted as given out, so that no restore puts anything under its keys.
