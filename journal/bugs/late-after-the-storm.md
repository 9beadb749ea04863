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
Replacing such a holder needs a new reason for endorsers to unseat one that answers.

**Two attempts at that,** neither kept.

1. A server doubled its polls' timeout while nobody answered in time. The simulator renewed with round trips of 4.4 and 7 s, and not with 12. A server that is cut off would have waited up to 32 s in each poll.
2. Only a fourth answer that came too late lengthened the next poll's timeout, to at most 12 s. The simulator renewed within two minutes with round trips of 4.4, 7 and 9 s.
   But on eleven real servers, one of them behind a line of 4.6 s, only 3 of 32 groups had renewed after 330 s, and none in the last 210. Without it none did. Saves and reads went on in both runs.
   In a second run its polls still timed out, 81 times before a bid and 27 times in publishing one, which also ends its standing as a witness. Why was not found.
   That gain did not justify a change to every server's polls.

**What did not show it.** With every server's own work cut to its minimum, 27 servers renewed in 115 s. On 20, repair at 1 kB/s did not delay the renewal, with 0.4.0 either, and four holders that were 1.5 s late delayed it to 80 s.
Late repair was not reproduced, nor were the stalls of busy files: no save during the renewal took over a second.
With a holder 4.4 s late, none of 771 saves in the 150 s after the revocation took over 0.8 s, and every file then had ten shares.

**Why no test shows the late repair or the stalls, and nothing shows them gone.** They were seen once, on 900 servers whose load took 135 cores on many machines. Their cause is not known, so a small script that passes proves nothing
about them, and no script has failed. Only that run could settle it, and it has not been repeated.

**Tests.** `tests/simulation/test_heavy_load.py`, where the late holder is an expected failure.
