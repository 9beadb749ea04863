# After a killed move, mounts showed a directory as a symlink

Found by an independent tester of the clients. `rsync --delete` then replaced the directory's backup with a dangling link.

**Cause.** The mount took every token in the directory's register for a name. A killed move leaves one that may stand for none.

**Fix.** A token counts if it is confirmed, or if its name is really there. A name that `ln` has made is a symlink as before.

**A first fix did harm.** It knew only the names that the mount had seen. If a move was killed just after giving the new name, `rm -r` of one name emptied both into the trash.
Nothing records where the other name is, so the mount now looks for the token's row in all that the member can reach, as `rm --final` does, and remembers the place.
Confirming the token before the name is given was ruled out: after a kill in between, the only name would pass for a spare one, and skip the trash.

**Cost.** The first look at such a directory reads every directory that the member can reach. If the move is still running, that ends when the move does.
A name that the search cannot reach, such as one in a colleague's own tree, counts as none, and `rm -r` then takes the files to the trash as if the move had not begun.
See `bugs/mount-misses-second-name.md`.

**Test.** `tests/mount/test_mistaken_names.py`. The tester's script, when it finds no symlink, goes on with its last try, whose move may have finished. It was run with the last unfinished one.
