# The limit of each test timed the machine

After [one test](killed-copies-left-ever-more-to-free.md) had run into the suite's 300 s, the longest others were measured. None had failed yet. But CI runs three suites side by side, so a test that only computes gets a part of a processor.

| Test | Processor time | Took, at a load of 50 to 140 |
|---|---|---|
| `test_a_seed_replays_exactly_in_any_process_and_after_any_other_seed` | 138 s | 205 s |
| One part of `test_what_a_reader_that_may_save_shows_of_any_mixture_stays` | 122 s | 146 s |
| `test_the_schedules_find_a_planted_bug[a writer gives way at once]` | 104 s | 166 s |
| `test_the_bug_is_caught[never-rest]` | 96 s | 154 s |
| `test_every_kill` | Not measured | 286 s, at a load of 250 |

| Option | Verdict |
|---|---|
| A limit of 900 s | Refused: it is looser on every machine |
| Cut each long test into parts | It changes what the seeded ones draw, and misses those that a later change makes longer |
| **Do not count the time in which the test waited for a processor** | Chosen: `tests/hang_guard.py`. An idle machine behaves as before |

Linux keeps that time in `/proc/thread-self/schedstat`. Beside three busy loops on one core, with a limit of 3 s, 2 s of work failed before and now passes. An endless loop still fails.
The first version added each new wait to the limit, until one was under a hundredth of it. With ten copies on one core and a limit of 2 s, none had ended after 200 s. It now subtracts the waits from the time that has passed.

It gives nothing to a test that waits for starved child processes. Two such tests now restart the limit between their parts, with the same work and checks: the first above, between its two processes, and `test_every_kill`, before each pass over its trees.
A model that had not written these changes read them, with the guard's first version, and accepted them. It noted that the pause before midnight still counts on 300 s of wall time, or 900 s for these.

**Test.** `tests/audit/test_hang_guard.py`: hangs that sleep, spin or wait for a child still fail, also where the kernel keeps no count.
