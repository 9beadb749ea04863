# A restore filled a newer, shared directory

**Found by** an independent tester of names.

**Seen.** A private directory's files appeared in a shared one that had taken its name.

**Cause.** Any namesake passed for a copy that an earlier restore had made.

**Fix.** Such a copy now says what it was made from, in the entry's optional field `W`. Other namesakes go to the trash, and a shared one on the way to the path is refused.

**Cost.** A copy's row is longer by 17 bytes for each mark.

Reading the new code turned up two more leaks. A file got its old name before its old content, so that directory's readers could see what was saved elsewhere; it now gets the content first, unless it lies in a removed tree. And a copy was named while still empty; it is now named once it is whole.

**Test.** `versions/test_by_name.py::test_a_newer_shared_directory_is_not_filled`.

## What a second tester found

| Seen | Cause | Fix |
|---|---|---|
| A share read a private draft during a restore. New | Content now came before the move, also out of a share | A file that has entered a share and changed is made anew. What leaves a share with its directory is reverted afterwards |
| Private files passed through a share | A directory returned before they had left it | They leave first |
| A link that came back led to the original that had left, and each repeat remade the copy | It kept its old cap, and took the copy's match | It leads to the copy |
| A repeat remade hard links. New | An editor's file no longer passed for one once it had further names | A file with several names matches no editor's file |
| After a plain rename, `history` dated the current version by the rename. New | It showed when the version came to the path | It does so only if another file had the path before |

The first four have tests at the end of `versions/test_by_name.py`. `app/test_stale_pages.py` showed the fifth.
