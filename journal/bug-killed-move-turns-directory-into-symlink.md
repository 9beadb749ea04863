# After a killed move, mounts showed a directory as a symlink

Found by an independent tester of the clients. `rsync --delete` then replaced the directory's backup with a dangling link.

**Cause.** The mount took every token in the directory's register for a name. A killed move leaves one that may stand for none.

**Fix.** A token counts if it is confirmed, or if this mount has seen its name and that is still there. A name that `ln` has made is a symlink as before.

**Cost.** If a move is killed just after giving the new name, and the mount has seen only one of the two, `rm -r` of that one empties both into the trash.
Nothing records where the other is, and confirming it sooner only moves that moment. The same goes for the first name of a directory that 0.3.0 linked.

**Test.** `tests/mount/test_mistaken_names.py`. The tester's script, when it finds no symlink, goes on with its last try, whose move may have finished. It was run with the last unfinished one.
