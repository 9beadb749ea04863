# An edit that failed while disks were missing blocked its file after they returned

**Found by** an independent tester of the operator's tools.

**How it showed.** With eight disks missing, an append to an old file ended with an unknown outcome. With all disks back, the file stayed unavailable.

**Cause.** The substitutes took the change under a number of the old era, and logged its header. The real disks then could not deny it, and only two servers had its shares.

**Fix.** A holder acknowledges no version from before the era that it reaches back to, so a returning disk may leave such headers out.

**Cost.** A new device's first file in such a group can take one more attempt.

**Test.** `tests/simulation/test_long_substitutions.py`. The planted bug of a device that ignores eras is now planted after the new file is made, which that device could no longer do.
