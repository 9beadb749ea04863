# Servers that came back after `retire --gone` gave an idle device an old version

**Found by** an independent tester, on real processes, with no liar.

**Cause.** A revoked key is refused outright, so its server never gets the roster that revokes it. It took its fellows for down and stayed a witness. Four of a grid of ten are a poll by themselves.

**Fix.** A server that four fellows refuse as not admitted is no witness, until they answer it again. Three liars cannot cause that.

**Left.** While it is cut off, or if fewer than four of its fellows are left, its answers are those of an honest survivor of a grid of ten, and must be believed.

**Tests.** `tests/simulation/test_stuck_servers.py`: `test_revoked_holders_that_come_back_give_an_idle_device_no_old_version`, which is an expected failure while the cut lasts.
