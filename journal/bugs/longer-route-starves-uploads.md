# An upload starved if the route had grown during a rest

An independent tester of the guards against lying servers found it. 0.6 Mbit/s of 20.

**Cause.** A peer's quickest round trip never rose, so the longer route was taken for a queue.

**Fix.** If the first echo after a rest is over 25 ms late, the quickest round trips may rise by that much. The script
then ran at 19 Mbit/s. At first any piece was timed, and on a thin line its own length was taken for growth. With small
first pieces after every rest, it failed the test of small saves beside large ones. That test is close to its limit:
0.4.0 passes it with 10 of 12 other seeds, and this code with 10.

**Test.** `tests/net/test_recovery.py`.
