# After a storm, repair was late and revoked keys kept their power for six minutes in one group

**Found by** the developers' run on 900 servers.

**What was run.** `bench.scale run long-storm` on 80 real servers with 1,500 files, on a machine with a load of over 100. Every file had ten shares
16 s after the revocation, and every group had shut the revoked keys out within 86 s. Nothing was stuck. The last count, by new devices, showed four files with
eight or nine shares, although all samples of the previous four minutes showed ten: it waits only 1.5 s for a holder. That may explain the odd counts of the large run.

**Cause found.** After a planned move, the new holder copied what had been saved meanwhile, and did nothing else for that group until it had. Its slot stayed in the old
generation for as long as repair was behind. Whether that is what happened on 900 servers is not known.

**Fix.** That copy runs beside the holder's duty.

**Test.** `tests/simulation/test_renewal.py`
