# A long append starved beside short ones

**The problem.** In the simulator, 1.5 MB appended over 0.5 Mbit/s never landed while a colleague added a line every 20 s. It ended with an
unknown outcome after ten minutes. A turn lasts at most a minute, and the upload took longer. Each rival line then shifted every byte of the
append, so no chunk was the same in the next attempt, and all were sent again.

| Option | Why, or why not |
|---|---|
| Longer turns, renewed while parts arrive | It lands, but a 2 GB append would stop a shared ledger for 48 minutes |
| Split the append into several saves | Others' lines would land inside it |
| **Leave sent parts in their chunks, and order them by the table of extents** | Chosen. No change of format or protocol, and rivals wait no longer than before |

Only an attempt that took over 30 s does this. A quicker one gets a turn of twice its time, lands, and leaves the file plain.

**A wrong guess.** Keeping the parts in place was not enough: every attempt still sent everything. A holder goes on with an overtaken upload only
if it has begun, and on such a line the first part of 1 MiB itself arrived after the turn's end. So each of these attempts now opens with a part of one chunk.

**The cost.** The part that shared a window with the old end is sent twice: at most 1 MiB, so under 2.5 times the bytes for 0.7 to 1.5 MB and under 1.6 times for 4 MB
(`tests/simulation/test_long_appends.py`). The file gets a table, and up to 2 MiB of free chunks until later appends fill them.

**Parts that were on their way were sent twice.** When an attempt was overtaken, its parts in flight were forgotten, although the line still carried them and holders took them. With a colleague's lines of 20 kB, 4 MB took 2.2 to 2.4 times its shares, by the schedule.
The next attempt now waits for those that it can use before it begins at that holder. Three seeds then took 1.6, 1.9 and 1.9 times.
