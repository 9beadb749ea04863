# Saves overtook each other for five minutes while none could succeed

**Symptom.** The random schedule with copied devices and seed 167 went from 5 s of processor time to minutes, after
an unrelated change had shifted its timing. Stack samples showed repair judging twins, so the first guess was a loop there.

**Cause.** Counts of requests showed a steady 550 to 650 `Look` and `AskHistory` a second among ten servers, and ever more unsaved versions.
The schedule blocks repair while five holders lack the base, so every write was confirmed by only five. Three devices
overtook each other, and each loss renewed the loser's patience, since seven holders still answered claims. Only the limit
for a busy file, 30 timeouts, would have ended that. Each try left a version that every repair job then had to consider.

**Fix.** A save that too few holders have confirmed gives up at its next loss, once five timeouts have passed in which it has
learnt of no newer saved version. That is as long as a lone writer may wait in an outage. A long upload gets more time, as before.

**Not chosen.** Not renewing patience would also change the pauses between tries, and so the timing of every such schedule.

**Result.** The seed ends without violations, in 44 s of processor time on a loaded machine. Repair's work still grows with the number of unsaved versions.
