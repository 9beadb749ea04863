# A read showed an edit that a sleeping rival dropped, after one holder had lost its disk

**Found by** the model of staying versions. The manual listed it.

**How it showed.** In the simulator and on ten real servers, three holders had an unfinished append in time, and seven got it after a rival's claim. One of the seven was emptied.
A read showed the append, and the rival then woke and saved without it.

**Cause.** A holder with no record of the claim was taken to have known the version in time. Its next grant then recorded that guess as a fact.

**Fix.** Such a holder reports that it is unsure, and does not count among the four. That alone would leave the file unreadable until the next save. So holders
that see the case fence the version: they refuse new writes under the claims made so far. Eight fences leave the rival's version on too few servers.

At first a holder was also unsure if it had only learnt of the claim at a restart. The audit's `twins_and_liars` then found a file unavailable. A holder whose disk is current now records that it granted nothing.

**Weighed in vain.** Raising the holder's highest version would refuse repair too. A fence that follows each new claim could starve a slow writer, so a holder fences a version once.
Seven fences are too few: the model finds the drop.

**Cost.** In that case the file is unavailable for about 10 s, and for as long as fewer than eight upgraded holders are up, unless it is saved again.
The state has one more field, a grant has one, and a report has two. Release 0.4.0 ignores them.

**Tests.** `tests/simulation/test_fences.py` and `tests/protocol/test_staying_model.py`.
