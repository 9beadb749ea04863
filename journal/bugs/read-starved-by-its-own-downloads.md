# A read failed behind the device's own downloads

**Found by** `test_thin_downlinks.py`, after an unrelated change had shifted its schedule. Four reads of 1 MB shared a line of 0.5 Mbit/s. In 2 of 18 seeds one of them said that none of its servers could answer.

**Wrong guess.** The test first failed at the commit that [ignores an overtaken answer](welcome-overtook-unknown.md), so that was suspected. A trace showed that only servers took the new branch, before the device existed.
The search did show that the commit's 250 ms were really 20, because an older constant had the same name. That is mended too.

**Cause.** The first reads to find their version filled the line with large replies. The small answers to the other reads waited behind those, for longer than a survey lasts, and two such surveys used up a read's patience.

**Fix.** A survey's time does not count against the read while a holder that owes it an answer is sending this device a large reply. A liar gains little, since a supplier that trickles is replaced. All 18 seeds pass.

**Test.** `simulation/test_thin_downlinks.py::test_large_reads_that_share_a_line_of_half_a_megabit_all_end_well`
