# A file that was opened just as it was replaced on the same mount could not be used

Found by an independent tester of the mount, with no fault: `flock` failed with ESTALE in 61 of 1,851 tries while another program saved the file by renaming. Beside five renames in a row, 11 of 475 plain opens failed too.

**Cause.** The kernel had looked the name up before the rename, and its `open` arrived after it. Nobody had had the file open, so its content was not kept, but it was freed only a moment later. The open succeeded, on a file that was about to be deleted.

**Fix.** Such an open is sent back with ESTALE, so the kernel looks the name up again and opens the new file. Afterwards 0 of 330 locks and 0 of 503 opens failed.

**Wrong guesses.** Having the rename wait for a lock that is being taken changed nothing. Nor did having the open wait for a rename that is under way: it does so already.

**Still open.** The kernel repeats an open only once, so the second is trusted. If yet another rename is under way then, the program gets a file that is about to be deleted, and its `close` fails with ESTALE.
Another tester saw that in 80 of 763 appends beside five renames in a row, as often as before the fix. A trace showed 67 of 69 to be repeated opens.
Waiting for the rename leaves the same file to open. Dropping the append in silence, as a local disk does, would hide it. It has an expected failure.

**Test.** `tests/mount/test_open_files.py`: `test_an_open_that_comes_just_after_its_file_has_gone_is_sent_back`. Its case of a removal fails without the fix.
