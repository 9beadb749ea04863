# What a small file costs to send

**The problem.** A folder's first upload ran at 36 files a second and 44 kB each, against targets of 100 and 20 kB. At 20 Mbit/s the line carries 2.5 MB a second, so 100 needs 25 kB or less.
A file of 3.3 kB on average has 1.41 chunks. Its ten records are 21 kB, of which 8 are padding. Ten headers, ten notices and their packets add 13.

## The trial

Real processes, ten servers 40 ms away, 1,000 files with 25 to a directory, and every byte read back by another household. Times include the command's start.
The machine's load was 25 to 70 on 32 cores, which unsettles the pacing, so trust the bytes. [The patch](patches/small-files-trial.patch) adds `python -m bench.field small-files --easy --servers 10`.

| Design | kB a file | Files a second, each run | The line's limit |
|---|---|---|---|
| Before: the folder; `cp -r` | 43; 40 | 26; 24 | 58; 62 |
| Bare files with no directory, which no batching can beat | 34 | 35 | 74 |
| Bare files with gaps | 24 to 25 | 45, 46, 79, 86 | 102 |
| The folder with gaps alone | 34 | 31 | 73 |
| With the copier's new limits and shared reads too (**chosen**): the folder; `cp -r` | 33; 31 | 36, 42; 46, 59, 60 | 76; 81 |
| Files of up to 16 KiB inside their directory | 17 | 107, 120, 122 | 147 |

**Only inlining meets the targets, and it is not built.** The trial writes each directory once, which flatters it, and has no operation but that.
The product would have to move a file out whenever it is asked for its cap, linked, locked, edited in place or moved. The trash, giving way, `unshare`, `revive` and a file's history all assume a file of its own,
and `rm --final` would have to erase one file from its directory's earlier versions, which holders can only erase whole. That could not be built and tested before the format was fixed, and half of it would lose data.
A later release can add it under a key that entries [must know](../docs/format.md#directory-entries).

## Gaps

The padding was encrypted, so nothing could shrink it. Now it is left out of the cipher, and each third of the chunk has the same run of zeros. The code works byte by byte, so all ten pieces have that run, and the sender leaves it out.

| Option | Verdict |
|---|---|
| Records of any length | Would also save disk and downloads, but every pack, proof and repair counts in 1,475 bytes |
| Leave out any zeros at a chunk's end | Shows servers which bytes of a file are zeros, and how full a directory's page is |
| The reader goes by the header's size | A file can grow without its last chunk being sealed again, and caches go by leaf |
| The reader counts the zeros, and only the padding is left out (**chosen**) | Servers know the size anyway. Only chunks with an opener have gaps, so 0.5.0 meets none |

`put` recognises an old chunk by sealing it again under its salt, and does not know the size at which it was written. So a spare byte of the salt's checksum has the gap's length. The key depends on the salt, so no key seals two lengths.

A 51-byte append gains too: 14.6 kB against 21.2, in three alternating runs of 400. The first version had deflate remove the zeros, which needed no change to the request.
But then each holder's text differed, and the device spent 4.8, 4.5 and 4.6 ms against 4.0, 4.2 and 3.9. With the run named in the request's head it is 4.6, 5.0 and 4.0 against 4.6, 4.1 and 4.6.
An eavesdropper now learns a small file's size to 96 bytes.

## The copier

Every save of a directory waited in the uplink behind 96 files, about a second. Now 48 are sent at once, while 192 have their keys recorded. That was not measured apart from shared reads.
With 5,000 files the folder did 49 a second overall, and about 65 while it had work queued. It runs dry because each level of new directories takes a plan, and a plan's reads wait in the same queue.

On a quiet machine, in turns, 2,000 files reached the other folder in 56.7, 52.9 and 52.8 s before all this, and in 49.5, 46.5 and 52.4 s after, the last on a starved host. The bytes fell from 83 to 87 MB to 67, which the line carries in 27 s.
So running dry is now the larger loss. [Sending only 24 files while directories are being made](patches/directories-first.patch) made it worse, 97 s against 71 under load: each level still took 3 s.

A trace then showed why: while files are being sent, a plan takes up to 9 s, and often ends with nothing left under way. So we tried [sending none of a new tree's small files until all its directories are made](patches/files-wait-for-directories.patch).
Plans fell to about 0.4 s and the work no longer ran out. But the ten or so levels took 12 s with the line nearly idle, half of it processor time, and the whole upload's processor time rose from 23 to 34 s (one traced run each).

| `python -m bench.field synced many --easy --servers 10 --only tenfold --repeats 1`, in turns, at a load of 46 to 81 on 32 cores | Seed 701 | 702 | 703 |
|---|---|---|---|
| As it is | 67.1 s | 53.2 | 56.2 |
| Files wait for directories | 73.1 s | 47.9 | 54.0 |

That is within the noise, so it is left out. It has not run on a quiet machine. Making a whole new tree's directories in one step would spare most of the 12 s, and has not been tried.

fsspec's `put` now uses the copier: 32 kB and 49 files a second, against 79 kB and 18, in one run each. The mount and WebDAV do not. The kernel hands a mount one creation at a time for each directory,
and WebDAV has one request for each file, which can be cancelled alone. Their edits that do overlap already share a save.

**Tests:** `tests/format/test_gaps.py`, `tests/members/test_padding.py`.
