# A busy file takes no save for minutes after it loses four holders

Open. The joins were suspected, but the cause that could be reproduced is in the device. [A patch](../patches/late-servers-are-no-full-line.patch) has the fix.

## The problem

On 1,000 servers with 222,000 shares each, 15% vanished. Ten joins finished in two minutes, though about 50 groups had lost four holders.
The busiest file, at 150 saves a second, confirmed 0.5% of them. Later, busy files that had lost one or two holders failed too, with "fewer than the 7 holders needed could answer".

## Why it is not the joins

- A server logs "joined" only once it has adopted the whole group. A stand-in first rests in debt for 120 s (`Seating.debt_rest_s`), and votes file by file meanwhile. So few joins in two minutes are as designed, and those votes are the steady `GetHeads` and `GetStates`.
- A stand-in in debt is no witness in the count of slots. The fall from 87% to 77% therefore does not show that votes were lost.
- From second 80 to 160 of the load, every read of the busiest file succeeded, and so did a few saves in every 10 s. Its other saves from second 60 to 160 failed together, at about second 190. That looks like one writer's queue standing still.

## The causes

1. **The device takes late servers for a full line.** `net/downlink.py` cuts its window whenever 35% of the replies are 0.25 s late, down to 16 KiB. Where the servers are late, no cut helps, so it stays there.
   A busy writer has up to 256 edits fetching their chunks through that window, a few in each round trip. Its claims wait in the same queue, and their 3 s run out before they leave. The error blames the holders.
   This needs no lost holder: with all ten present, late answers alone stopped a writer for over 15 s.
2. **`check_changes` fetches one run at a time.** After a failed write, a writer makes sure that an unsaved base on fewer than six servers can be fetched. Scattered edits leave hundreds of runs. One such check took 37 s.

## Evidence, and what the patch gains

`tests/simulation/test_busy_file_outage.py` has 21 servers and one file of 8 MiB, which gets 150 edits a second for 12 s. After 2 s, four holders lose power and every round trip from the device grows by 0.4 s.
The table has the edits that fail, of 1,800, and the time from the loss until the last one ends. Every failure has the message above.

| Code | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| f8e2fe61 | 1,525; 31 s | 1,515; 34 s | 0; 420 s | 1,524; 33 s |
| 6d5500aa | 1,525; 33 s | 1,517; 33 s | 0; 60 s | 1,524; 33 s |
| With a floor under the window | 0; 15 s | 0; 24 s | 0; 15 s | 0; 52 s |
| And 32 runs checked at once (the patch) | 0; 15 s | 0; 24 s | 0; 15 s | 0; 31 s |

With no added delay, the unpatched code fails no edit and ends with the load, after 10 s (seeds 0 and 1). With 0.2 s, it takes 11 and 66 s.

The floor is what the line brought in a quarter of its best second of the last minute, and at most the first window. So few bytes cannot be what makes replies late.

The changes since f8e2fe61 did not make this worse. The run on 1,000 servers at that commit looked better, but its busiest file had not lost four holders.

A wrong guess: to fetch a batch's own chunks ahead when its claim is granted changed nothing.

## Untested, and left open

- The runs on 1,000 servers did not record the devices' windows. That they failed for this reason is inferred from the symptoms. The patch has run only in the simulator, where lateness is a fixed delay.
- The patch misses the 30 s by a second on one seed. Claims still queue behind fetches.
- With the patch, `simulation/test_thin_downlinks.py` and `net/test_recovery.py` pass. No other test has run with it, and the new test must lose its `xfail`.
- A line that suddenly gets thinner keeps too large a window for up to a minute. The floor applies to the window for large replies too.
- The revocation was not reproduced. Cause 1 fits its errors, but lost votes are not ruled out. Whole adoptions were slow there: 15 to 40 a minute on the whole grid.
- A claim behind a rival is answered after 2 s (`turns.WAIT_S`), and its device waits 3 s. With round trips over 1 s, that gives the same error.
- A writer has at most four versions of 256 chunks in flight. With round trips of 1 s, 150 edits of 4 KiB a second outran it, and its queue grew for as long as the load lasted.
- History's share of the processor doubled in the storm, which adds to the lateness. That was not examined.
