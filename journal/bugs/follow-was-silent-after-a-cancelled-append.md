# After a cancelled append, `follow` gave nothing and no error while four servers were down

**Found by** an independent tester of the core, on real processes.

**Cause.** Holders had freed the last noticed version on seven acknowledgements of the next. Six answers cannot show those, so there was no version to give, and the wait for one had no end.

**Fix.** A `watch` or `follow` that has given nothing by its timeout says "unavailable". With seven answers and the write cap it first saves an empty change.

**Not built.** Holders could record that they saw seven acknowledgements, so that the data is given too. That needs a new field in their states and reports.

**Test.** `tests/simulation/test_deciding_reads.py`: `test_follow_says_so_if_it_can_give_nothing`.
