# A test of SQLite's journals failed once on a busy machine

**Found by** a full run of the suite. `mount/test_names.py::test_a_journals_cap_never_shows_a_later_file` waited in vain for its journals to be deleted.

**Cause.** A journal skips the trash only if it is removed within 5 s of being made. A slower transaction's goes there, as the manual says. A pause of 6 s before `COMMIT` gives the same failure each time.

**Wrong guess.** That the test's own lookup raced the mount's late making of the file. Pauses of 0.5 to 2 s on either side of it changed nothing.

**Fix.** The product is right, and the test was timed. With the 5 s set to 0, three more tests failed, all in `mount/test_trash.py`.
The four now run on a mount where a file stays young for an hour. Their steps and assertions are the same. `versions/test_trees.py` still lets the real 5 s pass.
