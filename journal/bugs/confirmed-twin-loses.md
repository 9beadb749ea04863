# A confirmed twin lost while four of its holders were paused

**Found by** an independent tester of the protocol, on real processes, with no liar.

**How it showed.** A copy of a device reached three holders, the original's edit was confirmed by the other seven, and the
notice was lost. Four of the seven were paused and replaced. Reads then gave the copy's edit, even after the four returned.

**Cause.** Stand-ins adopt both twins and abstain. With ten answers and no four denials of either, the higher won. A
returning holder then took over its stand-in's empty votes.

**Fix.** While a stand-in abstains, those answers decide nothing, and the file is unavailable. A holder that returns with
its disk keeps its votes if its stand-in abstained. The old rule still applies once the absent holders are revoked or have lost their disks, and the
loser is then kept as a conflict. `model/twins.py` searches both.

A returning holder does not check that only one stand-in had its slot. If an earlier one acknowledged the other twin, the
vote is false, and counts as one lie.

**Cost.** Such a file waits for one of the absent holders, or for their revocation.

**Test.** `tests/simulation/test_passed_over.py`, and "stand-ins settle it" in `tests/protocol/test_twins_model.py`.
