# After a third of the servers restarted, endorsers flooded the councils (K84)

**How it showed.** On [1,000 servers](../a-thousand-servers.md), many saves failed for two minutes after a power cut of 36% of them.

**How it was traced.** A copy of the simulator gave each server a slow processor: 2.4 ms for a message received, 1.8 for one sent, 0.6 for a signature and 0.4 for any callback. That cost model is a guess.
24 servers with home distances and 32 groups took eight saves a second, which used a quarter of their time. Nine lost power for 12 s. With free processors no save failed. With slow ones, saves failed for a minute, and 45% of the servers' polls came from endorsers.

**The cause.** A stand-in shows its endorsers receipts from 14 of the 21 councillors. With a third away it has too few, so each endorser publishes the bid again, in two rounds. On busy servers that takes over a second.
The stand-in then asked four more, and a second later all the rest: up to 880 polls for one slot, which made every answer later still.

| Saves that failed, of about 800 | Seed 0 | 1 | 2 |
|---|---|---|---|
| Before | 392 | 308 | 319 |
| A: endorsers get eight of the council's median round trips before more are asked | 191 | 153 | |
| B: an endorser's publication serves every bid that was in it | 215 | 153 | |
| **A and B** | 89 | 97 | 93 |
| Also at most four comparisons of a view at once, and short adoptions without credit | 90 | 64 | |
| A and B, with the other changes that were made meanwhile | 23 | 61 | 18 |

The fifth row shows no clear gain, so it is only [a patch](../patches/fewer-comparisons-and-free-adoptions.patch). The median is used so that liars cannot stretch the wait.
B signs nothing that the asker could not have had by asking when that publication began.

**What is left.** About half of the saves in those 100 s still take over 5 s. Every group replaces its absent holders at once, just as they return, and the chores' minimums of credit then fill such slow processors.

## The model

B changed a safety rule with only an argument. `model/endorsers.py` now searches it with three lying councillors, one of which bids for two slots. With and without reuse, the same views and certificates can be reached.

The search also shows an older limit. Two bare majorities may share only liars, so a liar can get a slot from each half of a split council. It still counts as one witness.
Demanding three more than a majority cures that in the model. But then 11 to 13 of 21 could replace nobody, and that is how they get back to saving. It stays, as an expected failure in `tests/protocol/test_endorsers_model.py`.
