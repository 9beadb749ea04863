# After a killed move or rename, history had a file under the wrong name or none

**Found by** an independent tester of recorded requests, and one of names.

**Seen.** A restore trashed a moved file, or wrote over it. A path listed one version of 25. Saves just after a rename vanished from the list.

**Cause.** A directory did not keep the versions that only marked a row, and readers dated a change by its tidying up.

**Fix.** Each version that sets or clears a mark is kept. A marked row counts from the save that decided it, and a pointer's turn from when the file before gave up the name. A restore first settles unfinished moves.

**Cost.** Moves fill a directory's 1,024 versions twice as fast. Versions that 0.6.0 dropped stay lost.

A study tried keeping the marked versions without dating them, and a restore then trashed a moved tree. A sequence number in the pointer would make 0.6.0 call the file unshared.

**Test.** `versions/test_model_tree.py`, which compares every path and moment with snapshots. It fails on 0.6.0 for most seeds, but is not aimed at this case alone. Its runs with `kills` cut moves off after a random number of saves.
