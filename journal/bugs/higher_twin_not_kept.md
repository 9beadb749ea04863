# A confirmed twin that was the higher of the two was never kept as a conflict

**Found by** an independent tester of the protocol, with one lying and three paused servers.

**How it showed.** The confirmed text was in neither the file nor a conflict, although three holders offered its shares.

**Cause.** `twins.at_risk` looked only at twins below the base, but the lower one wins when four deny the higher.

**Fix.** It takes every twin of the base that fewer than seven deny. Getting one late now counts as a denial there too.

**Cost.** None.

**Test.** "a higher loser is not kept" in `tests/protocol/test_twins_model.py`.
