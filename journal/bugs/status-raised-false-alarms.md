# `status` raised three false alarms (K34, K35)

**Found by** an independent tester who tried other products' public reports, and a review of the project's documents.

**How it showed.** With three servers behind a router that loops no call back in, every file had "8 shares". With all ten holders up and half the council down, files were said to wait, although saves worked. A revived group whose other three disks were then replaced had "lost all ten disks".

**Cause.** One holder counts for each group, and took those that it could not hear as lacking everything. Holders reported a failed poll whether or not any file needed it. A guess that was meant for notes of 0.4.0 was applied to all.

**Fix.** The asker names the servers that answered it and that at most three fellows miss, and those count. A server's `doctor` names those that it cannot reach. Holders say whether a file is in doubt, and whether their notes are complete.

**What is left.** A single server's own metrics still count only the holders that it hears. The tools of 0.5.0 call servers down that refuse them, which no later release can change.

**Cost.** One more field each in `GetStatus`, `GroupStatus` and `Status`.

**Test.** `tests/operations/test_verdicts.py`, `tests/simulation/test_long_substitutions.py`
