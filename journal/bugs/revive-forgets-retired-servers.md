# `revive` gave up a save that retired servers still had

**Found by** an independent tester of the operator's tools.

**How it showed.** Five holders of the last save were switched off, and the keeper retired them without `--gone`. `revive`, which had refused until then, saved the version before. The last save was gone when the five returned.

**Cause.** [The check for silent servers](revive-rolls-back-unreachable-file.md) asked only the holders and the present council, which a retired server leaves.

**Fix.** It also asks each retired server that is not revoked and has sat on the group's council, and the former holders that the holders name, since growth can push those off the council too.
The check for a rotten chunk asks the same servers, but [counts on fewer](retired-servers-block-mending-rot.md). `doctor` now says to start retired servers as well.

**Not taken.** Asking everyone who has ever sat on the council. On a grid that has grown large, three of those are nearly always down.

**Cost.** While three retired servers are off and not revoked, a lost file is revived only after `coop retire --gone`. The refusal names them.

**Test.** `tests/simulation/test_revivals.py`: `test_it_leaves_a_save_alone_whose_servers_are_only_switched_off`.
