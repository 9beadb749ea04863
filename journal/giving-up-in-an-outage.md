# Telling an outage from a queue

Two random schedules failed as storms: one server took over 200 claims of one device in five seconds. In both, a save with a
timeout of 25 s had gone on for 750 s in an outage. That is the limit for a busy file, not the 75 s for an outage.

A save that is overtaken renews its patience, since waiting for rivals is no fault. It was overtaken in two ways that say nothing about the servers:

- **By itself.** A claim that too few answered was not noted as used. The lead follows the round trips, so the next claim could be lower,
  and the holders that had granted the first refused it. That happened 38 times in one save. Now every claim counts as used, unless it keeps its place in a queue.
- **By rivals in the same outage**, or by one holder that refuses everything. Now a claim that follows a pause, or every third loss, counts as overtaken only if seven witnesses answer it.

| Option | Verdict |
|---|---|
| Renew only when a rival has saved | Not built. A save behind a long upload would lose its patience. |
| Excuse a lost attempt's time, and do not renew | Not built. A save that is always overtaken would still wait 30 timeouts. |
| Wait for seven answers at every loss | Not built. A loser would keep its turn at some holders for longer in every race. |
| Wait for seven only after a pause or every third loss | Chosen. |

In the simulator, on home lines, rivals that append four times each took as long as before: a mean of 0.16, 0.44 and 1.51 s for 2, 8 and 30 devices, and 3.52 s against 3.54 s for 80.

The first guess was that abandoned requests pile up on the device. They do not: the 470 claims came from 24 sessions of at most 32 requests, each
given up in its turn. They lay in the paused server's simulated socket, which has no limit, and over packets the storm check counts requests as they are read. The check is unchanged.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### How long a save waits

`peers/timing.py` has each wait, and derives most from measured round trips.

| Situation | A save gives up after |
|---|---|
| No progress | 10 s, or the `timeout_s` of `connect` |
| Four to six holders answer, and other servers could replace the rest; or holders are catching up; or servers are overloaded during or just after such an outage | Three times that, and once more when seven holders are back |
| On a grid of over 21 servers, the group cannot save and may be [waiting out a wide outage](waiting-out-a-wide-outage.md) | Five times that |
| An upload was under way | Also ten times as long as the upload had taken, up to 15 minutes. What had arrived is not sent again |
| Seven holders answer, but other devices keep the file busy | 30 timeouts |
