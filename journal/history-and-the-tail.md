# History is not what makes the slowest saves slow

Slow rounds were more common on aged files, so we suspected the seeks of putting earlier versions away. `--no-history` now tests that:
`python -m bench.field.pool --servers 15 --mix aged --seconds 90 --seeds 41 42`, with one server hung. Each setting ran only once, with about 11,000 small saves. None failed.

| Median / p99, ms | Without history | With it |
|---|---|---|
| Floor | 95 / 118 | 95 / 120 |
| Small save | 212 / 380 | 213 / 388 |
| The same in the last 30 s, when most is put away | 208 / 360 | 213 / 391 |
| Hard disks then: reads a second; busy | 15; 65% | 25; 74% |

So the guess was wrong. History costs 2% of the p99 over the run. In its last third it cost 9%, which is about as much as the thirds differ without it, but a longer run may show it to be real.
A first try, with four fields side by side, is void: the host withheld much of its processor time. The run without history timed out, and with it 7,767 operations failed.

**The tail is the third round.** The 87% of saves that take two rounds have a p99 of 301 ms, or 2.5 floors. The 9% that claim first or meet a rival have a *median* of 316 to 347 ms, so no faster round can bring the p99 of all to 2.5.

**Polls.** In the simulator with 30 servers, asking the whole council with every round cut a save's p99 by 7 and 2% in two seeds, and a read's by 1 and 14%. It doubled the polls, so it was not kept.
