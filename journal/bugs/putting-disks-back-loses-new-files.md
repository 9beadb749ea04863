# Putting eight disks back lost what was saved meanwhile

**Found by** an independent tester of the operator's tools.

**How it showed.** Eight servers ran on empty folders, a file was saved, and the real disks were put back as the
handbook says. The file kept two shares.

**Cause.** The log beside the keys carried headers and claims to the real disk, but no shares.

**Fix.** `Carrier` copies the shares of the logged files beside the keys too, and the server takes them in before it
answers on any other folder. Beyond 8 GiB, or a quarter of the room there, `status` and `doctor` say to put back three
disks at a time.

**Cost.** On a substitute folder in a new era, each version's whole share is written a second time. A stop waits for
that. A crash can lose the last moments' copies.

**Test.** `tests/simulation/test_carried_shares.py`. Two tests in `test_returning_disks.py` need the shares to stay
behind, and now switch the copying off.
