# A busy file stalled while its holders lagged

**Symptom.** [On 1,000 servers](../a-thousand-servers.md#the-second-run) one file's saves got six confirmations for 280 s. It had two holders 250 ms away and two new stand-ins.
A holder that lacks an unsaved base must fetch it before it can confirm more.

**How the causes were found.** The simulator ran that load, 84 scattered edits and 1.7 new devices a second, with a trace of every fetch and write. Holders that only missed writes caught up within 9 s.
Stalls needed a writer with a backlog, slow fetches, or a repair budget as starved as in a storm. **Which of these struck at scale is not proved.** The first fits best.

| Cause | Cure |
|---|---|
| **A file has one repair job, and that sat in a needless fetch.** Seven others had the version, so the fetch had a routine rank. Writes soon superseded it, but no later base could be fetched until it ended. With a starved budget, just the two far holders and the two stand-ins had been stuck for 45 to 65 s when the run ended | A first copy ends once a write has brought that version or a newer one. The longest in that run then took 4.9 s |
| A holder forgot a write after 5 s. After any longer fetch it was behind again | It keeps refused writes for two minutes, and stores them when their base comes |
| Six spans were fetched at once, which at 250 ms is 20 edits a second | 48, while a save needs them. The window still bounds the bytes |
| A job that began while no write waited fetched every older unsaved version, one by one. That took 100 s in the schedule that keeping writes had not cured | It chooses again when a write comes |
| A save gave up after 10 s, with all that was queued behind it | It waits as long as for stand-ins |
| Every answer compared all pairs of unsaved versions in search of twins: 139,700 comparisons for 200 versions | Only versions of one claim are compared: 400 |

[The pacer](some-longer-routes-starve-a-writer.md) had a fault of its own.

## Figures

`python -m bench.field laggards --easy --seconds 35` cuts four far holders off for 15 s, on real processes. Old and new code ran alternately on a quiet machine, with three seeds side by side and 0.7 to 2.6% late packets.
The new code lacked the last cure. Every file was read back and checked.

| After the cut | Before | After |
|---|---|---|
| First save, seed 1, s | 23.3, 23.4, 25.9 | 8.9, 5.0, 9.1 |
| Seed 2 | 21.8, 23.8, 22.3 | 7.4, 8.4, 9.4 |
| Seed 3 | 5.8, 24.8, 5.2 | 8.9, 4.5, 9.3 |
| p99 of the later saves, s: median and range | 38 (21 to 48) | 25 (21 to 28) |
| Later saves that failed, of 15,051 | 1 | 0 |

What each cure gains, by leaving it out in the simulator: the longest time without a save in seconds, and the saves that failed, of about 5,100. Each has three seeds, and includes 8 s in which holders miss all writes.

| Left out | Two are away, and two far ones miss a backlog | Four miss writes, and each fetch takes 6 s |
|---|---|---|
| Nothing | 11, 13, 11; none | 15, 28, 39; none |
| Keeping writes | the same | 22, 42, 52; none |
| 48 spans | the same | 21, 76, 39; 0, 137, 0 |
| The longer wait | 12, 13, 12; 924, 0, 971 | 15, 28, 40; 0, 0, 175 |
| All | 24, 25, 12; 1,985, 1,990, 971 | 57, 97, 57; 0, 137, 175 |

**Wrong guesses.** The first trial kept writes and waited five more timeouts, and was dropped because tests of full disks then failed. [Those disks looked like laggards](full-disks-look-like-laggards.md), which may explain it; the tests pass with both cured.
That trial also removed the rule that a writer sends one edit at a time while too few confirm. The rule stays, since a holder may have no room to keep writes.

**What is left.** The backlog drains slowly while the seventh holder is far, probably because [new devices' turns](../busiest-file.md) take most of the time. Saves made during the cut still fail.

**Tests.** `tests/simulation/test_laggards.py` and `tests/protocol/test_piled_up_versions.py`.
