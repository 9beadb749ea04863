# After a storm, repair was late and revoked keys kept their power for six minutes in one group

**Found by** the developers' run on 900 servers.

**What was run.** `bench.scale run long-storm` on 80 real servers with 1,500 files, on a machine with a load of over 100. Every file had ten shares
16 s after the revocation, and every group had shut the revoked keys out within 86 s. Nothing was stuck. The last count, by new devices, showed four files with
eight or nine shares, although all samples of the previous four minutes showed ten: it waits only 1.5 s for a holder. That may explain the odd counts of the large run.

**Cause found.** After a planned move, the new holder copied what had been saved meanwhile, and did nothing else for that group until it had. Its slot stayed in the old
generation for as long as repair was behind. Whether that is what happened on 900 servers is not known.

**Fix.** That copy runs beside the holder's duty.

**Test.** `tests/simulation/test_renewal.py`

**A second cause, still open.** A holder that answers over 4 s late cannot finish a poll, so it never renews its slots. It still answers heartbeats, so nobody replaces it. In the simulator its four
groups were unrenewed after 400 s. That fits the large run, where the late groups that were looked at had holders on two full machines, but does not prove the cause there.
No fix was built. Replacing such a holder needs a new reason for endorsers to unseat one that answers, and longer timeouts only move the limit.

**What did not show it.** With every server's own work cut to its minimum, 27 servers renewed in 115 s. On 20, repair at 1 kB/s did not delay the renewal, with 0.4.0 either, and four holders that were 1.5 s late delayed it to 80 s.
Late repair was not reproduced, nor were the stalls of busy files: no save during the renewal took over a second.

**Tests.** `tests/simulation/test_heavy_load.py`, where the late holder is an expected failure.
