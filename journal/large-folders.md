# A synced folder with 50,000 files

**The problem.** With 50,000 files, 0.5.0 took six minutes to start, 5.5 s of processor time for one edit, and up to 500 MB. Every pass went through all three trees, several times, and a start asked ten servers about every file.
The least that a start needs is one `lstat` for each file (about 1 s) and one read of the change log. An edit needs one save, one fetch, and the reads that check its path.

## Passes

The planner already looked only at paths where the trees differ, but found them by comparing everything. Now each tree notes what changes in it, and the planner is handed those paths. It stays pure, and no rule changed.

## Starts and memory

| Option | Verdict |
|---|---|
| List every directory, and skip only the files | Ten headers and the pages of each of 2,000 directories: tens of MB, by estimate |
| Keep the listings on disk, encrypted | The folder would hold caps, and parsing 50,000 entries and deriving their keys costs seconds |
| Let the record stand in for the grid, and open a directory only when there is something to do in it (**chosen**) | An edit in a closed directory first reads the way to it |

The hard part was saying when the record *is* the grid. "Only when all is quiet" never holds for a folder with one lasting failure. And the record is also changed to make things be fetched again, so a kill after an emptying
would have hidden those files. Hence the table of unsettled paths, which is written in the same commit as the record.

The first version left saves without a hint, by a bare cap or an older release, to the sweep: two days for 100,000 files, where any start used to find them. So a start now reads every file in the background, at 50 a second, unless that was
done within 12 hours. That costs about 10 kB a file, which the figures below do not include.

`python -m bench.folders`, on loopback, on 32 cores with a load of 20 to 200 from other work. With 5,000 files, before and after this change alone, in turns:

| | Before | After |
|---|---|---|
| Nine edits arrive after a start | 24.5, 25.6, 29.0 s | 1.8, 2.6, 2.9 s |
| Bytes on the wire for that | 60 MB each time | 1.2, 2.1, 1.8 MB |
| Processor time of both devices for one edit | 1.16, 1.01, 1.04 s | 0.18, 0.17, 0.17 s |
| Memory | 142, 143, 142 MB | 78, 81, 81 MB |

[The design page](../docs/performance.md#synced-folders) has 100,000 files beside Syncthing. For that run both records were written by a script, to spare the first fetch, and Syncthing ran some minutes earlier, under more load.

**What was left then.** An edit takes 0.3 s against a target of 0.1. The benchmark edits a random file about eight levels down, so by count it is some 50 reads: opening the way on both devices, and each step's checks of every name on it. That was not profiled.
Memory is 200 MB against 150: 47 for the program, 64 for the record, 38 for the scan and 13 for the grid's tree. A first fetch opens every directory, and takes up to 470 MB. A smaller cache of the lists' verdicts saved 7 MB, but cost 0.5 s a scan, and was dropped.

## Batches

A small file sends about 25 kB for itself, and a save of its directory about as much. The folder made three saves for each file, in order of size, so hardly any were shared. A trial of uploads alone had shown the limit: 67 files a second
at 20 Mbit/s with batches, and 130 only if small files are kept inside their directory. [That has an entry of its own](small-files.md).

- New files go directory by directory, through the copier that `cp` uses too.
- More workers for moves and removals gained little at first: 200 removals still took 13 s. Their edits did share saves, but each waited inside the save for a read of its own, a fingerprint or a verdict. With those read ahead or remembered, it was 4 s.
- A folder that reads two directories during a stream of moves saw some files in neither or in both, and fetched a fifth of them again. It now reads both until neither changes.

`python -m bench.field synced many --easy --servers 10`, before and after batching, in turns, until the other household has the result. The machine's load was 60 to 200, so trust the bytes. One run before passed its limit of 300 s.

| | Before | After |
|---|---|---|
| 2,000 new files | 195, 150 s; 198, 195 MB sent | 214, 159, 68 s; 91, 87, 86 MB sent |
| 200 moves | 45, 38 s; 31, 31 MB | 41, 14, 6.0 s; 8.5, 6.6, 6.0 MB |
| 200 deletions | 16, 17 s; 6.3, 6.7 MB | 8.2, 8.7, 4.0 s; 3.4, 3.2, 3.0 MB |

One later run on uneven lines and hard disks (`--servers 15`, without `--easy`), at a load of about 45, took 56, 9.5 and 7.1 s.

## A profile of one edit

With 44,000 files, one run for each step, on a loaded machine:

| Step | Memory after a start | Processor time of sender and receiver |
|---|---|---|
| Before | 185 MB | 0.27 s |
| `a & b - c` copied all local paths in every plan; the grid's tree was built again for each level that was opened; the lists' verdicts in a plain table | 177 | 0.22 |
| No cache for withdrawn lines where there are none; times, names and the index in fewer objects | 158 | 0.21 |
| `malloc_trim` after much work | 137, and 145 after twenty edits | 0.20 |

The rest of an edit is mostly its 55 reads, which check each name on the way before and after. Those are guards, so the target of 0.1 s stays missed.

## Many names at once

The receiver followed moves eight at a time, since their steps fell into the wrong lane. `trash restore` took its paths in turn, and each reads every directory and trash on its way.
Now reads of one directory that are made together share one, and 256 names go at once. On a quiet machine, in turns, with uneven lines:

| 200 files | Before | After |
|---|---|---|
| Moves | 10.1, 8.9, 9.7 s | 6.6, 6.5, 6.5 s |
| Deletions | 4.2, 4.6, 4.8 s | 4.0, 5.5, 4.1 s |
| Restores | Not run | 8.2, 8.5, 8.6 s, of which the command takes 7.5, 7.1, 7.7 |

Half of a move's bytes are its verdict. One verdict for a batch would spare them, but a revived directory finds each move's verdict by a key that follows from the file.

A profile of `trash restore` with 200 names counted 353 saves, where the verdicts need 200, and 40,000 trash items, since each name lists the whole trash. Neither has been worked on.

`rm -r` of 1,400 files makes 1,520 reads, each of ten holders, and those are nearly all its time. They take the [fingerprint](expiring-trees.md) that keeps work which is saved after the removal from expiring, so they stay.

## `usage` and `trash list`

Both read every directory and asked for its trash, which is 4,000 reads for 50,000 files. Stored totals would not help: servers already have the total, and what is missing is where the trashes are.
A mark on the directories above would be wrong whenever the remover has only a cap further down, or runs 0.5.0. A list that may leave out what a colleague has removed is worse than a slow one, so `trash list` still walks, in 11 s.

`usage` needs only a sum. It reads the member's own list of trashes, searches 64 directories for others, and says "at least" if there are more. That takes 0.6 s with an empty trash, and grows with the trash.

**Tests:** `tests/members/test_many_names.py`, `tests/sync/test_resuming.py`, `test_histories.py` as for a large folder, and `tests/members/test_copier.py`.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Work in proportion to the change

| Part | How |
|---|---|
| A pass | Each tree notes the paths that change in it, and `differences.py` keeps those at which the three differ. The planner, the times and the status look at no others |
| The grid's tree | Only directories with something to do are *open*, with their entries and caps in memory (`grid_tree.py`). No plan is made for a path before its directory is open |
| A start | From 1,000 names on, the record stands in for the grid's tree, and only the change logs and the paths that were unsettled are read (`bookmark.py`). A copied or restored record, or a gap in a log, has everything read |
| New small files | They go directory by directory, in batches of up to 64 that share the directory's two saves (`client/directory/adding/copier.py`) |
