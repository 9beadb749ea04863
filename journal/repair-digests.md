# Finding missing shares without visiting files

This was the design of release 0.1.0. [One reconciler](reconciler.md) replaced it.

## The problem

A holder that misses a save must have it within 20 s, even if the writer has gone. A full server has 222,000 shares,
takes up to 400 writes a second, and may use 0.5% of a core when idle. Stored digests find a difference cheaply, but
under load two holders' digests nearly always differ, because some write has reached one and not yet the other. Each
false alarm would cost a listing of a bucket, which is 300 files read from disk at both ends.

## Options

| Option | Verdict |
|---|---|
| Leave recently changed files out of the digest | Not built. Both ends must agree on which files, which takes a second round and a list that grows with the load |
| Compare digests as of a few seconds ago | Not built. A write straddles any boundary in time just as it straddles the present |
| Look only into a difference that repeats | Chosen |

Digests are sums, so subtracting one from the other cancels every file on which the two agree. A missed save leaves
the same remainder however many other files change, and a write in flight leaves a new one each time. The same
arithmetic remembers differences that need no repair, such as an interrupted write on two servers: the remainder is
noted once and expected from then on. A range that never holds still is listed at its 8th look, its 16th and so on.

Holders tell three partners when their digest changes, where polling would have cost an idle grid something for
nothing. Each end only ever fetches for itself, so no server has to decide what another needs.

## Measured

Ten servers on one machine, with counters patched in for the run:

| State | For each server |
|---|---|
| 60,000 files, 350 saves a second to 400 of them, for 45 s | No listing and no fetch; 13 ms in all for adding up ranges |
| 40,000 files, idle, scrubbing | 0.21% to 0.31% of a core for the whole server |

## Sums that can be made to cancel

Fingerprints were 128 bits, and I had written that crafting files to cancel a change would take "much work". It takes two
seconds: sort many fingerprints, subtract neighbours, and repeat (`tests/store/test_digests.py`). A joiner compares the same
sums, so this could hide a save from it as well as from repair.

| Option | Cost | Verdict |
|---|---|---|
| Key the fingerprints | None | Every server needs the key, and a volunteer is the one best placed to attack |
| Add points of an elliptic curve | 22 µs to map a state and 16 µs an addition in libsodium, so 70 µs a change | A quarter of a write |
| 1,024-bit sums in every bucket | 9 MB in each manifest of a ten-server grid with 222,000 files | Too much for a checkpoint every 4 s |
| The same, but a bucket of up to eight files keeps their 16-byte hashes | See below | Chosen |

| 222,000 files, three runs each | 128 bits | 1,024 bits |
|---|---|---|
| Counting one change | 4.2-6.1 µs | 5.3-6.7 µs, once 10.8 |
| Digests in the manifest, on one of 900 servers | 21 KB | 106 KB |
| The same on one of ten | 1.8 MB | 4.1 MB, and 9.5 MB at most with more files |

The best attack that I know, the generalised birthday, takes about 2^66 steps with 8 million files, more than a default quota
allows. 2,048 bits would make that 2^108, and double the largest manifest.

Only a group's digest travels whole. A joiner needs to know whether ranges are equal, so it gets their hashes. Repair needs
their differences, so it gets remainders by a random number that only the two partners know.

## What failed

- One lock for each group let the quickest partner win every look, so no partner got the second look that confirms a
  difference, and a rebuilding server listed nothing.
- Skipping every partner while the queue was long missed the files that the first partner lacked too, and those are the
  ones in most danger. A partner with more files is now always listed.
- Listing a restless range at its 4th look gave 39 needless listings in a simulated run with eight busy files.
- `check` pinned the version that it was about to challenge, and so kept alive, and counted, the very copies that had
  just been freed. A test that polled `check` for the surplus to go waited for ever.
