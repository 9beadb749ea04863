# A failed save blocked its file for good after slots had changed hands

**Found by** power cuts under load on 1,000 real servers, with no disk lost and no liar. Afterwards 17 of 50,000 files
could be neither read nor saved, with every server up. Each had one failed save on exactly two holders. The other eight
had it as a doubt, everyone answered their questions, and the rule still did not refute it.

## Cause

A holder that took its slot with a doubt counts as a denial only once the ten holders of its arrival refute the version
([lost disks](../lost-disks.md)). So verdicts pass from the oldest configuration to the present one, here through 9 to 12
of them. The oldest had seven or eight denials. The chain broke in the middle, at stand-ins that had
[voted before adopting](../voting-before-adopting.md).

A stand-in in debt remembered only its *last* takeover. After the power cut most began a new tenure before they had
adopted the file, which left their first tenure with no takeover. For that one they said "lost" if they had since adopted
the file, and "maybe" if they were still in debt. One such "maybe" beside the two real shares made three possible shares.
With the missing takeovers filled in, the recorded answers refute all 17.

Neither the model of doubts nor `tangle.py` had debts, and the tests of debts had no failed saves.

Three more faults of the kind turned up:

- A former holder that went into debt said "lost" or "maybe" for the tenures in which it had caught up, although its disk was whole.
- After 32 takeovers a server said "maybe" for ever. The real answers had at most four.
- The other way round, an heir whose disk was found old kept its takeovers. So it counted as a denial for a tenure in
  which it may have acknowledged the version: a fourth liar, in effect.

## Options

Only the chosen one was built. The rest fell to argument.

| Option | Why not |
|---|---|
| One old configuration that refutes the version is enough | A delayed write can be saved by later holders |
| A takeover also speaks for the same server's earlier tenures | A server that acknowledged, lost its disk and came back would deny the save |
| Ask all who ever held a slot, and allow three that do not deny it | An empty disk cannot tell whether it is new or wiped, so stand-ins could never deny |
| Keep every takeover, and send them in pages | A liar could send pages without end, so there would again be a limit |
| Remember every takeover, and merge the oldest | Chosen |

## Fix

A server keeps every takeover since it last caught up, and whether its disk was whole until then. It answers with those
for a file that it has not adopted, and a new doubt starts with them.

Beyond 31, the oldest are merged into one *spell* for each slot, whose jury names each server once for each slot, with a
range of tenures. Its size depends on the number of servers, not on the churn. A merged jury counts every server that
fails to deny the version in any of its configurations, so it is never easier to satisfy than they are.

Merged juries wait for each other, and even for themselves: a stand-in is in the jury of its own second tenure. The old
rule built verdicts up from the oldest, and would never begin. The new one strikes out juries that meet an objection,
and accepts the rest. That is as safe, because the jury that contains the first configuration after a save always meets one.

An old disk now drops its takeovers.

## Checks

`model/doubts.py` now has debts, new tenures in debt, merging and old disks. It holds in 7,550,167 states with three
joins and one loss, 643,289 with a liar, and 546,459 with two forgetful disks.

| Without | Result |
|---|---|
| Remembering every debt | Never refuted, in 4 steps |
| Telling a debt from a lost disk | Never refuted, in 4 steps |
| Merging what does not fit | Never refuted, in 3 steps |
| Accepting circles | Never refuted, in 3 steps |
| Dropping an old disk's takeovers | A save is refuted, in 6 steps |

With four slots the first row needs a lost disk as well. `tests/protocol/test_refutation.py` runs the real rule on ten,
through 2,000 moves, and with three liars.

`python -m tests.simulation.churn` cuts the power of a third of 21 to 30 servers, and then of all, amid saves and slow
joins. Its first two forms passed 12 seeds each on the old code: owners simply took their slots back. It takes a rival's
bid that comes to nothing, so that a stand-in begins a second tenure while in debt. With that the old code failed 2 of
12 seeds, and the new code none of those and none of 300 fresh ones, half of them with merging forced. It also passed 300
fresh seeds of `tangle.py`. `tests/simulation/test_churn.py` has the scripts.

## Cost and limits

- A group's record grows by about 450 bytes for each tenure in debt, until the server catches up.
- A merged jury tolerates three absent or doubting servers in all, where separate ones tolerated three each. One that
  would exceed 420 pairs of slot and server refutes nothing.
- Release 0.5.0 reads the added takeovers, but not spells, and is told "maybe" for those. Its own code, given 300 sets of
  the new answers, refuted no save, and every failed one unless a server had passed 31 takeovers. Then it keeps its doubt until it is upgraded.
- A doubt for which 0.5.0 has already dropped takeovers stays "maybe" on that server.
- A liar can chain 32 juries so that each pass strikes out one, beside ten of 420 jurors. While every pass read every
  juror, one trial took 47 to 49 ms with one liar, and 146 to 201 ms with three. Summing each jury by server first makes
  that 10 to 14 and 36 to 51 ms (processor time, three alternating runs).
