# Open: after minutes of failed saves in two splits, a file was unreadable until its next save

**Found by** simulated schedule 9301326, one of 2,304 fresh ones. It was not tried on real processes.

**How it shows.** On 14 servers, four and then six holders are cut off and replaced, while several devices try to save for eight minutes. With all ten back in their slots, reads still say that a save is unfinished,
440 s after the faults. An append then works at once, and so does the next read. The checker found no wrong answer and no loss.

**What is known.** Two holders have dozens of failed versions, and two more have several. All ten have ruled out one failed version that they all hold. A lower one is on four holders, and three more have it only as a doubt.

**Likely cause,** which was not confirmed. Holders refuse that lower version, since they have held a higher one. So it never reaches seven, and the doubts keep seven from denying it.

**No fix was tried.**

**Test.** `tests/simulation/test_schedules.py`: `test_a_schedule_with_minutes_of_failed_saves_and_replaced_holders_keeps_the_promises`, an expected failure. It replays the seed, and has yet to become a script.
