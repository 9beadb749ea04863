# After a move had died, `tenfold cap` printed a second cap, and `unshare` missed an alias of the first

**Found by:** an independent tester of names and the trash.

**Cause:** A move hands the name's pointers over last. If it died just before that, they became strays of the file, which the new
name did not list.

**Fix:** A name that a move left unfinished takes in the strays before it gives a cap, is replaced or is unshared, if the file has no
other name. `cap` also finishes a rename whose pointers have not been moved yet.

**Cost:** That first `cap` reads the member's directories, to find the old name's row. If the row is in a directory that the member
cannot reach, `cap` gives the file's own cap until someone has used that directory. Both caps work.

**Test:** `tests/members/test_dead_moves.py`.
