# Ctrl-C on a large append blocked the file

**Found by** an independent tester of the protocol, on real processes, with five slow servers and no fault.

**How it showed.** For 90 s every small save exited 5, and the 100 MB then took effect.

**Cause.** Each holder was sent its commit as soon as it had its parts. A version on five cannot be passed over, and the slow five
had to fetch it before they could take a change to it.

**Fix.** No commit leaves until seven have all their parts. The device renews the quick holders' uploads meanwhile.

A writer that dies among its commits, or runs 0.4.0, can still leave such a version. Saves then fail until seven have fetched it. Acknowledging without those
chunks would confirm a file that has five shares. Waiting in proportion to the base's size was not tried.

**Cost.** A quick holder that restarts before the commit needs its parts again.

**Tests.** `tests/simulation/test_broken_off_uploads.py`.
