# A reader gave up just before its holders had decided

**Found by** a run of the suite, as an unsteady test on real servers.

**Seen.** Four holders had an unfinished save in time, and six had got it after a rival's claim. A read said "undecided" after 12.2 s, where others succeeded after 11.4 to 12.1 s. On a busy machine that hit 2 of 30 runs of 0.8.0, and 17 of 30 of a later build. What had moved those few tenths of a second was not traced.

**Cause.** The six fence the version within a second or two. The four know of no rival, so they look only after 10 s and up to two ticks of 2 s. Seven fences are needed, and the reader's patience is 10 s and one more try.

**Fix.** While seven answer, some have fenced the version and another that has it knows of no rival, a reader waits for up to twice its time limit in each attempt. The test then passed 30 of 30 runs on a busy machine.

**Not done.** The four could learn of the rival from their fellows, and decide in about 2 s. That changes when servers ask each other, and wants its own trials.

**Test.** `cluster/test_unfinished_saves.py::test_a_read_goes_by_how_many_had_it_in_time_also_after_all_have_restarted`, unchanged.
