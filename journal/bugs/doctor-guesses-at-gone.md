# `doctor` guessed whether `--gone` would help

**How it showed.** With six of 10 to 12 servers lost, its advice had been seen wrong in both directions, and nobody had traced why.

**How we traced it.** A simulated grid lost servers, `doctor` gave its advice, and the keeper then admitted replacements and retired the lost ones with `--gone`.
The advice was compared with whether saves came back.

| Lost | It said | What is true |
|---|---|---|
| 4 or 6 of 10, 5 or 6 of 11, 6 of 12, with the survivors running on | Admit servers that can stand in | That alone changes nothing. `--gone` does |
| The same, with the survivors restarted | `--gone` | Right |
| 7 of 11 or 13 | `--gone` is not enough | Right |
| All ten holders of a group, of 30 | `--gone` | It is not enough, as the handbook says |

**Cause.** The advice came from what each holder had last been waiting for. One that runs on waits for nobody, a group with no holders says nothing,
and one holder's failed poll, however old, was believed.

**Fix.** `doctor` applies `protocol/membership/quorum.py` to the group's view. If the council cannot be polled, or no holder is left, the lost keys must run again.
If it can be polled but no majority can record a change, `--gone` mends that. Where a holder reports a failed poll, `doctor` polls that council itself,
which also shows who has lost a disk. Polling every short group's council was rejected: in a storm on 900 servers that is nearly every group.

**Wrong guess.** We expected the false "not enough" to show in the simulator. It did not, in 20 histories. Its likely cause, the old poll, is gone all the same.

**Case.** In `fixed/operator/gone-is-not-enough-on-11-to-13`, seven of twelve are lost and `--gone` cannot help. Only the advice can be right there, and it is.

**Test.** `tests/operations/test_census.py` compares the advice with the outcome in 30 histories.
