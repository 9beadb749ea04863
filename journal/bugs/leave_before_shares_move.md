# `leave` returned before its shares had moved

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** Two leavers were down for 30 s. Afterwards `leave` said at once that every share was handed over, and
files were left with eight or nine shares.

**Cause.** `leave` counted slots. An outage moves a slot without its shares, and the stand-in then waited 18 hours for a
server that would never take the slot back.

**Fix.** A departing server counts every group for which `Surplus` still has a mark, in the field that 0.4.0's commands
read too. It asks stand-ins to fetch each file now. Versions that seven witnesses deny, and deleted files, do not hold
it up; `leave` names the files that do. The command refuses a running server of 0.4.0, and `status` never shows one as
`left`.

**Cost.** `leave` takes as long as the copying. A file with fewer than three shares holds it up until that is revived or
deleted.

**Test.** `tests/repair/test_leaving.py`. `test_a_share_is_kept_while_a_stand_in_has_only_the_changes` relied on the
stand-in's waiting, and now holds the copying back itself.
