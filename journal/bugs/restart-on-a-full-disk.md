# A server that restarted on a disk that another program kept full never counted again

Found by an independent tester of growing grids.

**How it showed.** Seven such servers stayed "catching up", and reads ended.

**Cause.** The first write that lacked room gave up the whole ballast, and the other program took the rest.

**Fix.** The ballast is cut in steps that begin at 8 KiB.

**Cost.** None. The ballast is finite, so enough restarts beside such a program still use it up.

**Test.** `tests/store/test_shared_disks.py`: `test_it_restarts_several_times_while_another_program_takes_every_free_byte`.
