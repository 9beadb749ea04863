# One small save, by each way in

## The problem

The main job is timed through the library, by cap. Members use a mount, a synced folder and commands, by path. Nobody had timed those side by side.

    python -m bench.field ways --servers 15 --seed 41 --repeats 3

It changes 100 bytes of a 60 kB file, two directories down. Times are medians of three in ms, from one run on a machine with a load of 45 on 32 cores, and no
server hangs. A round is about 100. They are good for counting rounds, and a trace of each process's requests agreed with them.

| Way | After its own save | After another's | What it waited for, besides the save |
|---|---|---|---|
| The library, by cap | 214 | 297 | |
| The library, by path | 307 | 407 | All directories at once |
| A mount: write and `fsync` of an open file | 199 | 195 | Nothing: it had claimed at the open |
| A mount: the open too | 403 | 501 | Each directory in turn, as the kernel asks |
| A mount: the file rewritten whole | 452 | 573 | The same, and after another's save a fetch of the old content |
| A synced folder, until another household sees it | 462 | 491 | Two checks of its names, with the claim beside them |
| `tenfold write`, by cap | 632 | 761 | Starting Python, and a wait for the slowest holders at the end |
| `tenfold put`, by path | 813 | 851 | The same, and each directory in turn |

Commands are worst, and get worse with depth. `put FILE work:a/b/note` took four rounds to find the file and, after a pause of 90 s, one to claim it.

## What was changed

**A new process asks all of a path's directories at once.** A long-lived one already did, from guesses in its memory.

| Where to keep the guesses | Verdict |
|---|---|
| A new table in the device folder, sealed under each parent's cap | It would keep caps after their names had gone, and needs a row in the threat model |
| Nowhere: read the directories' pages that the cache has anyway | Chosen. Nothing new is stored |

An answer still counts only where the path really leads through that directory.

**The file is claimed meanwhile,** by commands, by `GridPath.put` and so by fsspec, and by WebDAV for a PUT or a LOCK. If the name has gone to another file, the old one
has been claimed in vain, which costs its last writer a round. Holders refuse such a claim while someone is at work.

**A claim that is made ahead brings the chunks.** A mount asks for a small file's, or the last one for an append.

| By itself | Before | After |
|---|---|---|
| A command's lookups | 190 ms for two directories | 135 ms for an alias and two directories |
| Rounds of `put FILE work:a/b/note` on the next day (counted in `test_next_process.py`) | 7 | 3, and a part of one |
| A mount rewrites a file that another has saved | 573 ms, worst 581 | 485, worst 490 |

The part of a round is the new process's first window for replies, which holds 15 of the 50 requests. The mount's row after its own save fell from 452 to 398 in the same runs with no change to it, so
trust the trace, which shows one fetch of 70 ms fewer. A whole command's time did not fall in these runs (813 to 888, with the alias added): starting took 220 to 420 ms on that machine, which hides a round.

## What is left

- Starting a command takes 200 ms of imports, and took 180 in 0.5.0 on the same busy machine.
- A command that ends waits up to a round for its three slowest holders, and always does if one hangs. Without that, repair would have to bring them what a lost packet had.
- The synced folder checks its names twice in a row.
