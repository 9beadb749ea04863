# On 128 kbit/s a save was given up while it was being sent

An independent tester of devices found it. `put` of 300 kB exited 5 twice.

**Cause.** The rate never fell below 240 kbit/s, and was not steered while echoes were very late. What was sent again
after a stream broke counted as the server's silence.

**Fix.** The floor follows what the line has delivered, a wait for room counts as being held back, and a request that is
sent again has not left. Simply lowering the floor starved uploads beside another program's queue of 300 ms, by a factor
of 30 to 45.

**Test.** `tests/net/test_recovery.py`.
