# Trees of small files: one step up, an index of names, and an older `stat`

**The problem.** 20,000 files in 4,949 directories took 53 minutes to upload from a synced folder, at 60 kB each, and 1,537 failed as overloaded. Listing them took 218 s. `git status` on a mount took 35 s.
[Earlier work](small-files.md) had used 25 files to a directory. With four, directories cost more than files: a file is 24 kB, and a directory about 160 kB, in five saves. Each level also took a plan.

`python -m bench.field trees --easy --servers 10` times each way in. But for [the quiet runs](#on-a-quiet-machine), every run here was on 32 cores at a load of 35 to 110, so trust the bytes more than the times.
It has no row for the app.

## A new tree in one step

| Option | Saves for a directory | Verdict |
|---|---|---|
| Make all the directories first, and then add files as before | 4 | Ends the plans for each level, but by count still 49 kB a file. Not built |
| Build it unseen from the top down | 1 | A row has its file's digest, masked by a header that does not exist yet, and a file that fails takes another save. Not built |
| From the bottom up, with keys that follow from one seed | 1 | Freeing after a kill needs a new kind of row, which older releases would not know. Not built |
| **From the bottom up, with the keys in a scaffold directory** | 1 | Chosen. It costs 0.5 kB a file and four saves a step, and changes no format |

A step takes up to 512 names or 4 MiB, depth first, so a kill loses a few seconds. It takes only what is plain: no move, database, large or open file, or symlink. Those go as before.
No trash gives way for it, since it can fail as a whole, and near the quota it is not tried.

With 600 files in 150 directories, 0.7.0 and this in turns, with a new seed for each pair:

| | 0.7.0 | Now |
|---|---|---|
| The first `sync --once` | 116, 52, 29 s; 64 to 67 kB sent for each file | 41, 20, 15 s; 34 to 37 kB |
| The second | 11, 5.1, 2.8 s; 14 kB moved | 9.6, 3.9, 3.0 s; 6.6 kB |
| Another device's download | 43, 21, 12 s | 21, 13, 9.1 s |

The tree step by itself, in one run each: a folder 40.8 to 14.4 s and 65 to 32 kB; `cp -r` 38.1 to 15.5 s and 59 to 34 kB. With 300 files to a directory a file costs 27 kB.

**The target of 100 files a second is missed.** The best quiet run made 50, and the line carries at most 70 to 90 at these sizes. What is left is a file's own ten headers and notices.
Batches would spare only packets, since each file's header is signed apart: bare files with no directory cost 24 kB, which allows 102. Neither those nor files inside their directory were built.

What servers shed as overloaded is now sent again after 1 to 16 s, and a single pass repeats such a step up to five times. That is tested with injected refusals only.

## A planting that is killed again and again

The test that kills `cp -r` a little later each time, until one try ends, timed out. A killed planting keeps nothing, and all keys in its scaffold must be deleted, even those whose files were never made.
Each try planted the tree again, and so added to a debt that the next had to work off before it could exit. Now a name that still has a scaffold's row beside it is copied in the ordinary way. That costs one more read of the directory for each step.

| 60 files, side by side, one run each | The try that ended had |
|---|---|
| Before trees went in one step (`318b2008`) | 12.8 s |
| Planting again each time | None had ended at 15.7 s |
| **Not beside an abandoned scaffold** | 10.5 s |

The load was about 80, and the host took up to half of the processors' time. One undisturbed copy took 6 to 11 s, and the tries add up to about 15 times the last. So on that machine none of the three fits the test's 300 s.
That was not the whole cause: see [the bug](bugs/killed-copies-left-ever-more-to-free.md).

## Downloads

A download is bound by the processor. Each fetch reads every directory above its file again, so that nothing is taken from a file that has left the share, and that stays.
With 128 fetches at once, not 24, more of them share those reads. A new tree's directories are made in one step, and the check of a path's local directories is no longer quadratic in its depth.
Together, for 1,200 files, these cut the reads of directories from 3,285 to 1,403 and the processor time from 21 to 13 s. They were not measured apart. The best quiet run made 90 files a second, against a target of 200.

## The second pass

The manual promises that `--once` checks every file, so it cannot go by the change log. But a request can say which header the device has, and a new process never did, though its cache had it.
That one line cut what is received for a file from 12 kB to 3 or 4. The time has not changed.

## `find`

`ls -r` read one directory after another. Side by side, the 20,000 files take 23 s. `find` takes 17 s the first time, and 0.7 s from its index (one run).
The index has names only: sizes would take a read of each file, 240 MB. A colleague tells only the logs on their own path, so each shared directory in the tree needs its own log, or is read whole.
The first search gives its directory a log, so later saves by a path through it also write a hint.

## A kill between naming and recording

If `sync` was killed just after new files had got their names, and a colleague edited one before it started again, the sent version became a needless conflict copy. Only equal content showed that an addition had arrived. A single file had the same gap, so this was older than the trees.
The device now notes a hash of each new file's path, identity and content before the file gets its name. A file with that identity began with that content, so what it holds now is an edit of it.
The identity could have gone into the record's attempt, but older releases would take that row for damage. The note is not synced to disk, so after a power cut the copy may still appear.
`tests/sync/test_cut_off_additions.py` has the cases.

## The mount

A first `stat` looked the name up and then asked the file. It now asks the file that the cached directory names at the same time, and the answer is as fresh. That spares one of the three round trips that `ls -l` took for each file: 28 s against 40. `git status` gains nothing.

`--stat-age` is off by default, since programs read as much of a file as its `stat` says. The kernel's lookup does not say whether an open follows, so a missing name is never taken from memory, and "File exists" can be that old.
Nor does it say whether the path goes on, and the kernel answers "Not a directory" for a remembered file by itself. Preventing that takes a round trip for each name, which is all that the option spares.
Tracking which of the mount's own changes outdate which answer looked fragile, so any change forgets all.

| 300 files to a directory, one run | Without, before that change | `--stat-age 5` |
|---|---|---|
| `git status`, 550 files | 32 s | 5.5 s |
| `ls -l`, 300 files | 40 s | 1.6 s |

## `trash list`

It is unchanged, and **misses its target of 2 s**. It must ask each directory for its trash: [no mark above can be trusted](large-folders.md#usage-and-trash-list), and an index could miss a removal that today's answer has.

A profile shows two questions for each directory, one for itself and one for its trash, each put to up to ten servers. The device's processor is the limit, at about 6 ms a directory, and no function takes over 11% of that.
The two cannot be asked together: a removal enters the trash before its row is dropped, so the trash must be read second. [The patch](patches/trash-list-trials.patch) has two trials.

| 5,000 directories, 10 removed files, a new device, servers 40 ms away; in turns, at a load of 9 to 26 | Seconds | Of the processor | kB sent a directory |
|---|---|---|---|
| **As it is** | 32, 32, 39 | 29, 29, 35 | 3.2 |
| 128 directories at once, not 32 | 29, 32, 36 | 27, 30, 35 | 3.1 |
| Ask only for the trashes that a directory's header marks | 18, 17, 24 | 16, 16, 22 | 1.6 |
| Both | 16, 16, 25 | 15, 15, 22 | 1.6 |

Every run listed the ten files. The guess that it waited for round trips was wrong, so more at once gains under 11%. The mark nearly halves it, but 0.4.0 and earlier wrote none, so the list would silently leave out their trashes. Neither was taken.
Even then each directory is read, as for a first `find`. Two seconds would need a request that asks about many files, or a record of removals that every writer must keep. Both change the protocol or the format.

## fsspec, WebDAV and the app

Each way moved 600 files, in 150 directories (deep) or 2 (flat), and what came back was compared. WebDAV's client was rclone with its defaults.
To count round trips in turn, all replies were held back until the device fell idle, and then released together. That run gave the requests too. A first count, of the longest chain of replies and later requests, was up to 67 times too high, since replies arrive while a batch is still being sent.
Bytes and seconds are from one run of `python -m bench.field trees cp-up cp-down fsspec-up fsspec-down webdav-up --files 600 --easy --servers 10 --seed 8301`, at a load of about 45.

| Deep; flat | Requests a file | Round trips in turn | kB a file, sent + received | Seconds |
|---|---|---|---|---|
| `cp -r` up | 24; 18 | 78; 41 | 34 + 6; 27 + 4 | 14; 8.5 |
| fsspec's `put` | 76; 25 | 101; 60 | 61 + 27; 30 + 10 | 28; 11 |
| WebDAV up | 254; 129 | 1,705; 1,371 | 130; 95, sent | 105; 91 |
| `cp -r` down | 14; 14 | 38; 24 | 4 + 28; 3 + 22 | 6.9; 4.7 |
| fsspec's `get`, before | 76; 29 | 542; 118 | | |
| fsspec's `get`, **now** | 62; 32 | 140; 103 | 16 + 45; 7 + 27 | 22; 8.5 |
| WebDAV down | 94; 49 | 609; 629 | | |
| `ls -r` | 2.5; 0.1 | 12; 4 | | |
| fsspec's `find`, before | 29; 9 | 443; 26 | | |
| fsspec's `find`, **now** | 18; 9 | 51; 23 | | |
| WebDAV, `lsf -R` | 28; 14 | 70; 41 | | |

**fsspec's `find` was the plain gap.** fsspec's own waits for one directory after another, and `get`, `glob` and `du` begin with it. Ours now reads 16 of a level at once, which also share their lookups. It still asks each file its size.

`get` then looks up each file's whole path, 16 at a time. [With 160 at a time](patches/fsspec-gets-more-at-once.patch), of which 16 may be large, it took 32 and 17 requests a file, and 70 and 43 round trips.
On another deep tree, in turns at a load of 28 to 113, `get` took 45, 49 and 58 s before, **35, 28 and 46 s** now, and 29, 23 and 44 s with the patch. The patch was too late to be tested for this release.
`put` makes directories one by one, where `cp -r` makes a new tree in one step. That was not tried.

**WebDAV is the slowest, and has no plain cure.** rclone sends four files at a time, each with several HTTP requests, and each of those must look its path up afresh: 72% of a deep upload's requests are reads. A run with `--transfers 16` was cut off by the trial's own time limit.

**The app** takes no trees, except by a synced folder. Replaying its page's requests, an upload costs 110 requests and 8 round trips, one file after another, and a download 40 and 2. A page of 48 files takes 5 round trips, and so does one nine levels down.

## One column of a Parquet file

Reading a column of 20 MB through fsspec had once fetched all 100 MB. Python's `BufferedReader` splits a long read into its whole blocks and a rest. After 256 KiB the rest looked like the start of a scan, so 2 MB or more were fetched ahead of every column chunk.
Now the first part fetches one more block, which covers the rest. A real scan is still fetched ahead, from its next read on.

| MB of content fetched, by rows in a group | 1,048,576 | 122,880 | 30,000 |
|---|---|---|---|
| One column of five: before; **now** | 26; **20.1** | 64; **20.2** | 20.3; **20.2** |
| Two neighbours, 40 MB | 46; **40.1** | 84; **40.2** | 196; **40.4** |
| All five, by a `ParquetFile` with no threads or `pre_buffer` | 127; 111 | 341; 105 | 180; 180 |

The first two rows are of `pyarrow.parquet.read_table`. DuckDB fetched up to 211 MB, and now at most 0.4 MB more than pyarrow. The last row's worst case is unchanged, and its cause was not looked for.

**Tests.** `tests/members/test_planting.py`, `test_finding.py`, `test_fsspec_costs.py` and `test_known_headers.py`, `tests/sync/test_new_trees.py` and `tests/mount/test_stat_age.py`.

## On a quiet machine

0.7.0 (`83fd7d9a`) and `15083179` ran in turn on 32 cores, with seeds 9311, 9312 and 9313. Two fields ran side by side, and together used about three cores. Every answer was checked.

    python -m bench.field trees sync-up sync-down cp-up cp-down --shapes deep --files 600 --easy --servers 10 --seed SEED --install VENV
    python -m bench.field trees mount --shapes flat --files 600 --easy --servers 10 --seed SEED --install VENV

| Seconds, by seed | 0.7.0 | 0.8.0 |
|---|---|---|
| The first `sync --once` | 26.1, 27.5, 26.5 | 13.6, 12.0, 12.6 |
| The second | 2.4, 2.5, 2.6 | 2.5, 2.6, 2.5 |
| Another device's download | 11.2, 9.9, 10.1 | 8.2, 6.7, 7.6 |
| `cp -r` up | 17.9, 17.8, 17.5 | 11.7, 11.0, 11.9 |
| `cp -r` down | 4.4, 4.1, 4.0 | 4.1, 4.5, 4.1 |
| `git status` | 31.1, 30.8, 31.1 | 32.2, 31.7, 32.0 |
| The same with `--stat-age 5` | | 5.4, 5.4, 5.6 |
| `ls -l` | 40.3, 39.7, 39.5 | 28.0, 27.9, 27.8 |
| The same with `--stat-age 5` | | 1.4, 1.4, 1.5 |

A folder's upload is twice as fast, and its download 1.3 to 1.5 times. The second pass and `cp -r` down have not changed. Without `--stat-age`, `git status` is 3% slower on every seed, for a reason that was not looked for.
The targets for both rates, `git status` and `ls -l` are all still missed. `find` and `trash list` were not timed there. Since these runs, a new tree first looks for an interrupted step in its parent directory, and that has not been timed.

## Details that the manual leaves out

With `tenfold cp`, the small files of a new tree appear in parts of up to 512.
