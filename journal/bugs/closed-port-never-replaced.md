# A holder that lost its port forward was never replaced

**How it showed.** Behind a router that had stopped forwarding, a holder kept its 14 slots for good. Members could not reach it, and it called itself "up".

**Cause.** One heartbeat serves both ends, so a server's own calls showed it present, and it could still call out.

| Option | Verdict |
|---|---|
| Count only answers | Doubles the heartbeats, which are most of an idle server's traffic |
| Demand an answer every 30 s | On a large grid a pair speaks only that often, so it doubles them there |
| **Count a fellow's calls only while it answers, and ten in a row at most** | Chosen: at most a tenth more beats at any size |
| **The server has a peer try its port each minute** | Also chosen. A router may keep old connections going, so that fellows get through and members do not. Only a new connection shows that |

A server whose port fails for four peers, three times running, says so and asks to be replaced. Three liars cannot cause that. One can hide it, which leaves the heartbeats.

**Result.** On real routers in namespaces, stand-ins had all 14 slots after 155 s. A stopped server takes 140 s.

**Two tests then failed, since every schedule shifted.**

- A save with six stand-ins took 16 s, where 15 are allowed. 0.5.0 took over 15 s on three of eight other seeds. The save needed all ten holders, and the last of them answered its *write* after the notice. Those answers count, but did not wake the wait,
  which ended only with the poll's 4 s timeout. They now wake it.
- `test_four_replaced_holders_and_six_emptied_ones_give_no_old_version` emptied six disks at the instant that a save returned, and expected to recover it. The save may then be on one stand-in alone; 0.5.0 fails so with seed 5.
  The test now expects "unavailable" in that case, and runs once more with all ten shares in place.

**Tests.** `test_a_holder_that_can_only_call_out_is_replaced_and_returns_with_its_port`, and `protocol/test_port_check.py`.

## What waking the save gains

`bench.field peak` as in the manual, `b4b3e7b8` and `6fff565e` in turn on 32 cores. The second has all the fixes up to then, of which only this one was aimed at a save's wait; it was not timed alone. No operation failed.
The host withheld about 80 s of processor time from each first run.

| Three runs | 0.5.0 | `6fff565e` |
|---|---|---|
| A small save's median, ms | 360, 352, 347 | 329, 301, 314 |
| Its p99 | 763, 757, 716 | 648, 717, 763 |
| The floor's p99 | 122, 124, 118 | 120, 120, 121 |
| `bench/bulk.py --size 1G`: upload, MB/s | 109, 139, 116 | 119, 123, 108 |
| Replacing, which now reads its source twice | 227, 199, 252 | 171, 191, 180 |

So the median falls by a tenth, and the p99 does not move.
