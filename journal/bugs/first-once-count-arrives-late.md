# A file's first `once` count reaches its heir late if it lands during the rename

**Found by:** an independent tester of the core, in a race of `mv -f`, `rm` and `unshare`. The last two only delay the end of the replaced file.

**How it shows:** The replaced file had no counts when the rename was saved, and then confirmed some edits with `once`. Until it is ended, the new file refuses
the next number, and would apply a repeat of number 1. Ending it hands the counts over, and keeps the edits as a conflict copy. In the tester's case `tidy` did that.

**Cause:** The new file names the former one, and gets its salt, only if that has counts at the rename. See `bugs/once-count-lost-in-rename.md`.

**Tried in vain:** Always naming the former file is not enough, since its names are hashed with a salt that the heir lacks. Always handing over the salt too passed the test below.
But then every save by renaming makes one more version of the new file, and both MOVE cases of `test_a_locks_holder_must_itself_read_a_colleagues_save` failed. It was undone.

**Fix:** Counts no longer pass on. The save that decides a rename refuses a file that has any. See [renaming-once.md](../renaming-once.md).

**Test:** `tests/simulation/test_replaced_files.py`, `test_a_first_count_that_lands_after_the_rows_are_marked_stops_the_rename`.
