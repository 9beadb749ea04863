# Votes and processor time after a revocation

On [1,000 full servers](a-thousand-full-servers.md), more and more saves failed after a revocation, and history took a fifth of the processor throughout.

## What the recorded run showed

The counts are of the 102 servers that were profiled, which held about 985 slots. The new roster came at about second 240.

| From second | 220 | 280 | 310 | 340 | 370 | 400 |
|---|---|---|---|---|---|---|
| Slots with a witness | 863 | 821 | 786 | 744 | 688 | 630 |
| Failed saves to files below the 1,000 busiest | 0.3% | 0.7% | 1.4% | 4% | 13% | 26% |

**So votes were lost.** We had put the fall down to new stand-ins, which vote without being witnesses. But each of those asks for the heads of every file in use, and `GetHeads` stayed at 135 a second.
Only 7% of the groups had finished renewing. Receipts for bids were signed three times as often at the end as at first, while endorsements fell. That fits holders that bid to renew their slots, and then kept failing to finish.
Not every failure was for want of votes: [devices held themselves back](bugs/joins-starve-on-full-servers.md) in the same minutes.

**"History's repair" was no repair.** `undo.opened` is also called by settling, which moves a file's replaced versions to the shelf a minute after a save. The calm had seemed cheaper only because it ended before the first files fell due.
Settling did yield to a storm, but only for the first minute, and these servers were late for six.

## The changes

Each figure is from a test that fails without its change, in `simulation/test_renewal_when_late.py` or `test_wide_outages.py`.

| What happened | Now | Before | After |
|---|---|---|---|
| A holder that has bid still calls itself a witness, and the next holder counted it. So a stalled turn held the others up for only 30 s | A slot with an open bid does not count | 1 vote left after five minutes in which no turn ends | 6 |
| Seven witnesses were enough to begin a turn, which leaves six | Late servers need nine votes, stand-ins' included | 3 votes left after four minutes, or 6 with the first change | 8, and saves go on |
| A slot that was not renewed 90 s after seven others went to a stand-in. Most belong to stand-ins that are still adopting, which takes a late server 400 s, so that work began again | Late servers wait | Replaced within ten minutes | Only after them |
| If the last step of a turn failed, the holder compared all 22,000 files before it voted again | It only repeats that step | Every such holder compares | None |
| A source was dropped after 2 to 15 s, even if the question was still waiting here behind repair's | Its time runs from when the question leaves | Dropped | Answers |
| Settling resumed after a minute of lateness | It waits while the server is late, unless 2,048 files are waiting or something needs the room | After 80 s | After 11 minutes |

Repeating the last step is safe because it is the same as a slow last step: the holder has caught up under this very bid, and has seen that none is higher.

## On real processes

`python -m bench.scale run revocation --shares 20000 --load 0.015 --server-cores 3`, with [a patch](patches/small-groups-cost-as-full.patch) that delays replies by 90 ms and makes adopting a group cost as much credit as a full one.
Without that patch, on six cores, every group was back to ten votes within two minutes. Each column is one run, with all the changes or none. Other work shared the cores, and there was more of it in the first run.

| | Before | After |
|---|---|---|
| Saves that failed in each 30 s after the revocation | 0, 11, 141, 69, 20 | None |
| Their median, s | 1.4, 7.7, 17, 20, 16 | 1.0, 1.9, 1.5, 0.7, 0.6 |
| History's cores, of three | 0.72 | 0.38 |

Turns were slow there, but they ended, and few overlapped. So most of this gain is probably settling's.

That comparison is weak, and two cores did not confirm it.

### On two cores

In [separate runs](stalls-in-a-flood.md#a-revocation-on-two-cores) with that patch, the old code failed no save and the new code 4,961. Their rosters and hosts differed, so four builds then ran side by side, from one template, with `--server-cores 2`.
**They neither show a regression nor exclude one.** Nothing was reverted.

| Build | With the patch | Runs that ended in time, of three |
|---|---|---|
| Before these changes | Yes | 2 |
| `2c7d3c4a`, which has them | No | 1 |
| That without `6f8aab20` (eight calls under way behind late servers) | No | 0 |
| That without these changes (`48f1f039`, `ac4a49de`) | No | 0 |

The first round had eight runs at once, each with two cores for its devices, and 480 s. The second had four, with five cores and about 370 s, and its load stopped 90 s after the revocation. The 32 virtual cores waited for their host for 183 and 142 s in all. No run read its files back.

| Failed saves | Storm | Return | Each 30 s after the revocation | Saves a second at the end, of 45 |
|---|---|---|---|---|
| Before, first round | 484 | 562 | 724, 475, 303, 180, 3 | 44 |
| Before, second round | 18 | 181 | 860, 1,219, 968 | 4 |
| `2c7d3c4a`, first round | 562 | 704 | 1,201, 1,283, 1,267, 1,290, 1,168 | 5 |

- The old code collapses too: the build that had failed no save now failed 2,731 and 3,246. So the roster and the host can make a difference as large as the one in question.
- In the only pair that ended, the old code recovered and the new did not. But by mistake only the old had the patch, which changes the pace of replies and of adoption.
- `6f8aab20` was the first suspect, but the build that failed 4,961 saves did not have it.
- Nine runs gave no figures, because the table is printed only after the last queued call has ended. A better trial would stop at the end of the load, and give every build the same patch.

**Five files "with no shares" are no sign of a loss.** The count in `bench/scale/shares.py` stops waiting for a holder that has been silent for 1.5 s, and gives 0 if none has answered. It comes before the read-back, which found no wrong answer in the 1,500 files. That the five were timeouts is inferred from the code: their replies were not recorded.

## The price

- Each wait ends after ten minutes, since some servers are always late. A revoked key can keep its power over an overloaded group for that much longer, and twice that if a holder also fails to renew. The council's hand-over does not wait for nine votes.
- A replaced version stays in its file's row for as long, where it is not yet [closed](../docs/history.md#who-can-read-it) on the disk. What it costs under the ceiling is an estimate until then.

## Wrong guesses, and what is left

- The median delay was thought safe from three liars. But one beat serves both ends, so the servers with the highest keys had timed only four to six fellows. With three slow holders, three of the other seven put work off for 30 to 93% of five simulated minutes, and a renewal took up to 267 s instead of 117. The delay is now at most the fourth longest, and none does.
  That shifted the timing in a test with three slow coders, and took it over its limit. The weakness was older, in [the choice of coders](sending-a-large-save-once.md) beside another save.
- **Why the turns did not end on 1,000 servers is not known.** Neither the simulator nor 30 starved servers show it. The changes limit the harm whatever the cause. A profiled run now records, for each slot without a vote, where its holder waits, and counts each setback.
- On the most starved machines a write waited up to a minute for the disk, and a turn waits for the same sync. In the small run, one holder waited over 30 s there.
- Settling is no cheaper. It has no hot spot: `opened`, the largest part, is an eighth. A file whose only held copy is the anchor could wait ten minutes in the calm too. That was not tried.
- The sorted cards did not slow the filling of the second run. Putting in all of a full server's takes 1.9 s, or 7 s of a machine's 670.
