# A busy file takes no save for minutes after it loses four holders

Fixed in the simulator. The joins were suspected, but the causes that could be reproduced are in the device.

## The problem

On 1,000 servers with 222,000 shares each, 15% vanished. Ten joins finished in two minutes, though about 50 groups had lost four holders.
The busiest file, at 150 saves a second, confirmed 0.5% of them. Later, busy files that had lost one or two holders failed too, with "fewer than the 7 holders needed could answer".

## Why it is not the joins

- A server logs "joined" only once it has adopted the whole group. A stand-in first rests in debt for 120 s (`Seating.debt_rest_s`), and votes file by file meanwhile. So few joins in two minutes are as designed, and those votes are the steady `GetHeads` and `GetStates`.
- A stand-in in debt is no witness in the count of slots. The fall from 87% to 77% therefore does not show that votes were lost.
- From second 80 to 160 of the load, every read of the busiest file succeeded, and so did a few saves in every 10 s. Its other saves from second 60 to 160 failed together, at about second 190. That looks like one writer's queue standing still.

## The causes

1. **The device took late servers for a full line.** `net/downlink.py` cut its window whenever 35% of the replies are 0.25 s late, down to 16 KiB. Where the servers are late, no cut helps, so it stayed there.
   A busy writer has up to 256 edits fetching their chunks through that window, a few in each round trip. Its claims wait in the same queue, and their 3 s run out before they leave. The error blames the holders.
   This needs no lost holder: with all ten present, late answers alone stopped a writer for over 15 s.
2. **`check_changes` fetched one run at a time.** After a failed write, a writer makes sure that an unsaved base on fewer than six servers can be fetched. Scattered edits leave hundreds of runs. One such check took 37 s.

3. **A claim had 3 s, whatever held it up.** Behind a rival it is answered after 2 s, which leaves too little for a long round trip or a late server.

The record of the second run agrees. In its last 189 s, the seventh answer to a write took 0.4 s at the median and 2.1 s at p99, but the median read took 18 s. Fetching and claiming were the largest part of two in three slow saves.

## The window

Each row is one rule. A hundred callers fetch 1,500 bytes each from ten servers that take 0.4 s (`tests/net/test_downlink.py`). They could get 227 replies a second.

| Replies a second | After 15 s | After 3 minutes | 300 callers, and the line then falls to 5 Mbit/s | To 1 Mbit/s |
|---|---|---|---|---|
| Cut whenever replies are late | 25 | 25 | 24 | 24 |
| Not below what the line brought in a quarter of its best second of the last minute | 122 | 57 | 119 | 66 |
| **Put up with the delay that the least window has too** | 227 | 227 | 336 | 65 |

The floor was the first fix, and looked good in a test of ten seconds. But a small window brings little, which lowers the next minute's floor, and a storm lasts for minutes.

The chosen rule is an experiment, like [the uplink's](../crowded-lines.md). A delay that is still there at 16 KiB is not this device's doing. It is taken from the fourth slowest of the last ten servers, so three cannot set it, and it falls as soon as replies are quicker.
The window then doubles while it adds no delay of its own, and is cut at twice that delay and 0.25 s more. It costs the way down, about 7 s once, which is why the floor ends a short test sooner.
With prompt servers on lines of 1 and 5 Mbit/s, it fetches 69 and 336 replies a second, against 69 and 343 before. On 1 Mbit/s behind late servers, 1.36 times their bytes come down, against 1.12.

## The busy file

`tests/simulation/test_busy_file_outage.py` has 21 servers and one file of 8 MiB, which gets 150 edits a second for 12 s. After 2 s, four holders lose power and every round trip from the device grows by 0.4 s.
The table has the edits that fail, of 1,800, and the time from the loss until the last one ends. Every failure has the message above.

| Code | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| f8e2fe61 | 1,525; 31 s | 1,515; 34 s | 0; 420 s | 1,524; 33 s |
| 6d5500aa | 1,525; 33 s | 1,517; 33 s | 0; 60 s | 1,524; 33 s |
| With the floor | 0; 15 s | 0; 24 s | 0; 15 s | 0; 52 s |
| And 32 runs checked at once | 0; 15 s | 0; 24 s | 0; 15 s | 0; 31 s |
| The chosen rule in place of the floor | 0; 17 s | 0; 32 s | 0; 27 s | 0; 32 s |
| And the changes to claims | 0; 16 s | 0; 28 s | 0; 27 s | 0; 32 s |

With no added delay, the old code fails no edit and ends with the load, after 10 s (seeds 0 and 1). The changes since f8e2fe61 did not make this worse. The run on 1,000 servers at that commit looked better, but its busiest file had not lost four holders.

A wrong guess: to fetch a batch's own chunks ahead when its claim is granted changed nothing.

## Claims

Each change has a test that fails without it, in `test_late_claims.py` or `test_downlink.py`.

| Change | Before | Now |
|---|---|---|
| A claim passes the fetches that wait | Behind 1,000 fetches, it takes 0.37 s | Under 0.15 s |
| Its time runs from when it has left | After 8 s in the device's queue, two attempts have failed | None has |
| It has 2 s and the time in which seven usually answer, up to 6 s | At 1.2 s from the servers, a save behind a rival's long turn fails | It waits, and is saved |
| It waits up to 6 s for holders that answer other requests | Answers after 5 s are thrown away | They count |

## One or two lost holders

The failures after the revocation can be had with lateness alone. All changes above are counted together here.

| Scenario | Before | Now |
|---|---|---|
| Two holders lost, 1.2 s added, two writers with five edits a second each | 258 of 320 fail with "fewer than the 7" | None fails |
| One lost, 1 s added, 150 edits of 4 KiB a second for 30 s | The last ends after 328 s | After 57 s |
| One of 13 lost, a random 0.5 s on average added to each server, four calls a second on 25 files | 18 of 160 fail with "fewer than the 7"; median 14 s | None fails; 5.9 s |

## Two calls at a time

`peers/window.py` had the same fault as the window for replies. While four holders of any file were 0.2 s late, it let two calls be under way, whether or not that helped.
In the second run a device made three calls a second on average, and each took a second or so. So calls queued on the device, and 178,000 reads were refused as overloaded, mostly after about 50 s. The median request waited 27 ms for a server's processor, and 103 ms for its disk.

The least is now eight, unless most of the groups in use say that they are overloaded, or the device's line has failed. Each row has the fixes above. Waits are the median and p99.

| The least | 25 files, four calls a second, 0.3 s added | A random 0.5 s | Six appends a second, 0.4 s added: the longest |
|---|---|---|---|
| 2 | 1.9 / 4.0 s | 5.9 / 13.2 s | 8.8 s |
| **8** | 0.8 / 1.8 s | 3.6 / 13.0 s | 0.8 s |
| 16 | | 2.3 / 12.7 s | |
| No limit | | 2.2 / 13.2 s | |

Sixteen does better here, where lateness does not depend on the load. Eight was chosen because on a real grid it partly does, and that was not measured: servers in a storm now get more of the members' load.

## What is left

- The runs on 1,000 servers did not record the devices' windows. That they failed for these reasons is inferred. Lost votes after the revocation are not ruled out.
- A writer has at most four versions of 256 chunks in flight. With round trips of 1 s, 150 edits of 4 KiB a second still outrun it. They wait, and none fails. More versions in flight would pass `twins.SPAN`, which is part of the format.
- Holders that take over 3 s for every answer, while others are prompt, still count as away. With eight such holders, reads and saves fail as before.
- The window judges only replies that come while they still have their room. On a line of 0.25 Mbit/s, 64 reads at once of two chunks each never shrink it, and fail, before and after these changes.
- History's share of the processor doubled in the storm, which adds to the lateness. That was not examined.
