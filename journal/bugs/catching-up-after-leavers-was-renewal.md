# A server that seemed never to catch up after seven had left was renewing a slot (no bug)

**Found by** a rerun of the case of [the leavers and the council](leavers-take-the-council-along.md), on a busy machine.

**How it showed.** About 85 s after seven leavers had been struck off, one reading of `grid status` had one of 14 servers as `catching up`. Every file was read, and `doctor` found all ready a moment later.

**Cause.** A roster that retires a server makes every holder join its slots again, [in turn](../../docs/design.md#generations) and over minutes. A holder is no witness during its own join, and says so.
The case takes one reading inside that time, and counts any such server as stuck.

**How that was shown.** The case ran on real processes with every server asked ten times a second for 150 s, before and after the latest fixes.

| | Before | After |
|---|---|---|
| Spells of `catching up` | 184 | 196 |
| The longest | 0.9 s | 0.7 s |
| Readings with one, 80 to 90 s after the roster | 13 of 83 | 15 of 82 |

In 81 simulated runs, with restarts, power cuts, pauses and slow links during the renewal, every renewal ended, and no spell passed 4.5 s.

**Why nothing changed.** The word is true for that moment. Hiding it would also hide a renewal that fails, and the case's first bug showed in just that way.

**Tests.** `tests/simulation/test_renewal.py` and `tests/repair/test_leaving.py`.

**Second opinion**, from a developer who wrote neither the case nor this entry: agreed. A rerun had 116 spells, none over 0.3 s and none left open, in up to 15% of readings; the case should count a server as stuck only if it stays so over readings several seconds apart.
