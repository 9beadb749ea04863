# `status` and `doctor` misjudged servers that were joining

**Found by** independent testers of a growing grid and of the servers, as leads.

**How it showed.** `status` counted 352 of 20,001 files while the holder that counts them was being refilled. `doctor` exited with 1 during an ordinary hand-over.

**Cause.** The count was the holder's own. `doctor` failed if four servers were catching up, each perhaps in another group.

**Fix.** A holder that is not yet a witness goes by its fellows' counts. `doctor` fails only if some group also has fewer than seven witnesses.
A witness no longer reports lost disks in the first seconds of a new era, when the others are still joining it.

**Test.** `tests/repair/test_tallies.py`, `tests/operations/test_verdicts.py`, `tests/simulation/test_long_substitutions.py`
