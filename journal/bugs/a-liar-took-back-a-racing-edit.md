# One liar made a read go backwards while two devices raced (part of K27)

**Found by** `python -m tests.audit run --servers 14 --seconds 120 --faults lies --seed 90611`, once: a ledger gave 32 records 34 ms after it had given 33.

**What happened.** The record has the calls, and four holders' logs still had the file's states. Times are from the start of the second read.

| Seconds | Event |
|---|---|
| −0.26 | A device signs version V, with record 33, under its standing claim. A rival claims a higher number at about the same moment |
| | Three of the four logs have the claim first, so V is late there. The fourth has V first |
| −0.08 to −0.03 | The first read returns V. No notice in those logs names V |
| 0 to 0.03 | The second read returns V's parent |
| 0.02 | The rival signs its version, on V. So the edit was never dropped, and its writer is told "saved" at 0.11 |

The first read needed four holders that had V in time, and the second seven that lacked it or got it late. That is eleven of ten, so one changed its answer. Three of the holders were liars,
which then denied all knowledge of a file in three answers of ten. The other six logs had been overwritten, so the record does not show which of them it was.

**Cause.** A read trusted four such holders at once whenever seven acknowledgements were out of reach. Any race between two devices can bring that about, so K27's liar needed no other fault.

**Fix.** A read that hears seven trusts four only after 3 s. Until then it takes only a notice or seven acknowledgements, which outvote three liars, and a live writer or rival gives it those.
That is what the audit had always demanded. The rest of K27 needs a writer or a reader that stalls: [the argument](../attempts-at-the-limits.md#k27).

**Cost.** A read that meets such a race waits for the next save. If both devices have stopped, reads take 3 s until the holders have recorded that the version stays, some 10 s later.
Five tests asserted the answer at once, which is the fault. They now assert the wait, with the same second of slack.

**Tests.** `test_three_liars_cannot_take_back_what_a_read_has_returned_without_waiting` in `tests/protocol/test_staying_model.py`, and
`test_a_holder_that_takes_its_word_back_does_not_make_reads_go_backwards_while_devices_race` in `tests/simulation/test_undecided.py`.
