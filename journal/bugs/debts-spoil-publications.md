# Stand-ins that came together spoiled each other's publications

**How it showed.** In the third storm on [1,000 servers](../a-thousand-servers.md), 132 saves failed for want of all ten holders or 14 councillors. Their files had lost four or more holders.

**The cause, in the simulator.** With under 14 councillors, a view is published by eleven that answer twice in one run. A server's run has a bit that says whether it is [in debt](../voting-before-adopting.md), so that nobody adopts from it by an outdated answer.
Each stand-in flips that twice, which passed for a restart in the others' publications. Every spoiled round then waited 4 s for the silent councillors.

**The cure.** A publication ignores that bit, since a debt loses no view. Adoption still heeds it. `model/protocol.py` does the same.

One group with a council of 21, home distances and 1.5% loss. Four to six holders were paused, and eight to ten councillors in all. 24 seeds, with 50 saves each:

| | All ten slots filled after, s | Median | Saves that failed |
|---|---|---|---|
| Before | 8 to 34 | 18 | 16 |
| After | 8 to 12 | 10 | 0 |

On the large grid such failures went on for longer than in any of these runs, so there may be a second cause.
