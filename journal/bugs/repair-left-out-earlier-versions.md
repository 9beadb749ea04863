# Nothing waited for earlier versions

The audit empties up to four disks, waits until every server is ready and `repair` has succeeded for every file, and goes on to others. Within two minutes that lost earlier versions of two files, but no current one
(`--faults damage --seed 305`). Neither signal covered history, which holders repaired in the background at one or two versions a second.

## The causes

- One file, one version and one request at a time, after a wait of 5 s. Nothing reached the shelf until a whole file was done, and a failed try was dropped until the next comparison.
- A holder whose copy was a save behind did nothing, and on a busy file that is usual.
- Versions of the last minute were in no digest, so no comparison showed them to be missing.
- A leaving server counted "too few holders answered" among the eight failures after which it went on.
- The transfers ranked by accident as a rescue, ahead of current shares and of joining. Made faster, they would have crowded those out.

## What was tried

| Option | Result |
|---|---|
| `repair` fails until the versions are back, and nothing else changes | The repair of a busy file never succeeded in 120 s |
| It waits 5 s and then warns, and the audit excuses such files | The loss remained, and under the strict rule the same seed broke it twice |
| Fetch 16 versions of each of 16 files at once, ranked like current shares | With the machine's load near 100, a repair still failed after 30 s. That class is promised 10 requests a second, and history had had 40 |
| A class of its own, after current shares, with those 40 | Seed 305 held. With `--faults any --seed 304` a repair never ended: each began to read the shelf for rot again, one blob at a time, behind the lock of a file that was being settled |
| **Also: read the shelf once, in large reads and without the lock, and settle a file only if a missing version is newer than its anchor** | Chosen |

We guessed that the budget's minimum was the limit, since it works out at 1.6 of the audit's versions a second. A trace at a load of 60 showed the full rate of credit at the end of every slow try.
The time seems to go to the disk's background queue. An emptied server there got about 12 versions a second, of 300 kB on average for the largest files.

A server now shows as `catching up` until its backlog is on disk. `Status.ready` keeps its meaning, because votes and the alert after six hours must not wait for a refill of two days.

Seconds from the start of an emptied server until it has every version, in the simulator, with three seeds. The current shares are back after 0.3 to 2 s. This measures fetching at once and starting at once together, before the last two rows above.

| History | Before | After |
|---|---|---|
| 200 versions of one file of 20 kB | 8.9, 8.7, 8.8 | 2.6, 1.5, 2.0 |
| One version of 20 MiB | 6.2, 6.2, 6.2 | 3.1, 3.1, 2.6 |
| One version each of 200 files | 10.1, 10.0, 10.0 | 3.1, 2.5, 2.6 |

Putting old files back into data folders then showed lists whose digests were right, but whose anchor was gone or empty. Those now count as backlog too.

One more run lost a version that was saved just as three disks were emptied, amid lost datagrams. A script gave the same error: a holder that missed a version's successor never saw it named, and dropped it.
So a version that seven had acknowledged could be kept by four. A holder now keeps a whole save that it knew to be saved, named or not. The audit's record was gone by then, so that this was its cause is only likely.

## Left

- Other kept versions, and a whole save whose notice was missed too, can still be on fewer than seven holders until repair has run, some seconds later.
- The long audit can now run out of patience instead. With seed 305 and a load of 60, `repair` once gave up three times on a busy directory, so a server now reports its progress on all files together.
  In the next run a fifth of all datagrams were being lost, and three servers each needed more than the 240 s allowed to fetch 250 MB. They did finish. While members are served, the window can narrow to one transfer.
- A source does not charge these reads to its outward budget. Only its bandwidth limit holds them.
- A source stacks the undos of a chain of small edits again for each version. It stops early only once they cover the file.
- One chunk that cannot be had stops its whole version.

**Tests:** `tests/versions/test_mending.py`, `tests/versions/test_old_files.py`, and the audit's rule `forgotten`, which excuses nothing again.
