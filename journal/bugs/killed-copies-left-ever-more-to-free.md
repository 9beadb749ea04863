# Killed copies left ever more to free

`test_commands_that_are_killed_at_any_moment_leave_nothing_behind` ran into its 300 s in CI. It kills nine commands a little later each time, until one try ends. A command's tries add up to about 15 times its last.

An undisturbed `cp -r` of its 60 files took 1.7 s, but the try that ended had 11 s. The first guess was a wait for a timer or a lease, and there was none. A trace of each try's saves showed two causes. Both are older than [planting](../trees-of-small-files.md#a-planting-that-is-killed-again-and-again), which had been blamed.

1. **A save for each row.** Sixty expected rows are written in one save, but each was given up in a version of its own, since that edit had a `check`. The next command's own edits queued behind them all. The check reads only the draft's conflicts, which no shared edit changes, so it now runs inside an ordinary edit. Forty rows took 42 saves, and now take 4.
2. **The debt grew faster than the copy.** Each killed try expected all 60 files anew and named none. Freeing a file takes about 40 requests, and every later command does that before it exits. A row whose file never arrived stays for a day, and each command asks about it. A copy that finds such a row beside one of its names now begins with four files, and doubles. That costs a repeat up to six more rounds of saves, and a first copy nothing.

## Figures

One run each, on 32 cores that other tests shared. The load varied, so compare only rows that ran side by side.

| The loop of `cp -r` alone | Load | Its last try | All tries |
|---|---|---|---|
| Before | 40 to 170 | 11.3 s | 221 s |
| Shared saves only | 150 | None had ended at 4.4 s | Over 85 s |
| Shared saves, and a command's own work first | 200 | The copy was done at 2.7 s, but the debt not at 5.6 s | Over 92 s |
| **Shared saves and a slow start** | 300 | 3.9 s | 65 s |
| All three, beside the last row | 300 | 4.4 s | 75 s |

"Own work first" put off the freeing of others' rows for 5 s, or until the command closed. It gained nothing beside the slow start, and a save at a full quota would have met the leftovers still there. It is in [`own-work-first.patch`](../patches/own-work-first.patch).
Not waiting for others' leftovers at the end was not built: short commands would then never free them.

| The whole test, without a limit | Load | `cp -r` | `rm -r --final` | The longest other loop | All |
|---|---|---|---|---|---|
| 0.7.0 (`83fd7d9a`) | 150 to 300 | 125 s | 190 s | 33 s | 476 s |
| `318b2008`, beside it | 150 to 300 | 123 s | 226 s | 36 s | 475 s |
| Now | 220 to 390 | 63 s | 79 s | 48 s | 392 s |

## The test

Seven of the loops are of commands that end within 1 to 3 s, and each still takes 12 to 48 s at such a load. So nine loops under one limit time the machine.
Each loop now has the limit to itself, through the fixture `restart_timeout`. The commands, kills, seed and checks are the same. Nine separate tests would be weaker, since each command here meets what the earlier ones have left.

A model that had not written the change read it, and accepted it with one remark: it is looser in total time. The 221 s loop would now pass, so only the counts of the test below guard against that. A debt that never ends still fails.

**Tests.** `tests/simulation/test_interrupted_copies.py` counts the saves and the rows.
