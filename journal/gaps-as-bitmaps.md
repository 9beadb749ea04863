# A copy's gaps are a bitmap

## The problem

A stand-in acknowledges edits before it has the rest of the file, and says which chunks it lacks. In 0.5.0 that was a list of spans, logged whole with every
change, and so limited to 2,048. Each edit at a new place splits a span. At the limit the stand-in refused the write, and repair rebuilt a copy with as many gaps.
With four holders gone, a 96 MiB file's saves took up to 15 s or failed from about the 2,050th place on, and each cost a stand-in 120 ms. Refilling a full server takes days, so a busy file reaches that in any storm.

## Options

| Option | Verdict |
|---|---|
| Raise the limit | The cost is linear. At 100,000 places the list is about 600 kB, twice in each of a save's two log records |
| Forget small present spans | Gives up chunks that the server has acknowledged |
| Fetch the smallest gaps at the limit, so that spans join | Keeping 2,048 spans over 100,000 places means fetching nearly the whole file, at the pace of the edits, on the line that was too slow for it |
| Read the gaps off the stored tree | Whether an older copy may go would need the disk, and a save reads nothing |
| One Python integer as a bitmap | 64 kB for each version of 2 GB, and 4,096 superseded versions can be in memory |
| **A bitmap in pages of 1 kB that versions share, logged as a difference** | Chosen |

The log has the chunks that a copy lacks *more* and *less* than another. An exclusive or would be shorter to write, but after a lost log frame it would turn missing chunks into present ones.
With two sets, a lost fill only leaves more missing. A lost note of rot is found again when the chunk is read.

## What else grew with the gaps

- **A stand-in that misses one edit** starts an empty copy, and takes the rest over from its older one. That walked down to every present chunk: 1,418 nodes in one log record for 600 places.
  A subtree is now taken with its gaps if nothing else at hand adds to it, and the same test needs under 100.
- **Freeing a handed-over share** took a round trip for each span. It now asks for up to 256 chunks at once, and singly only if the new holder lacks some of those between.
- **`Pinned`** lists the gaps, and a message holds 65,536. My first version named the rest of the file as missing, which looked safe. It is not: `revive` gives a version up if some chunk has under three shares. The bitmap now goes along.
- Rot could take half of the list, and verification had to stop and resume. That code is gone.

## Measured

`bench/scattered.py`: 2 GB, four holders killed, stand-ins on 2 Mbit/s, all four restarted after 50,000 places. The machine had a load of 40 to 60 on 32 cores, so the waits say little.

| Places so far | 10,000 | 30,000 | 50,000 | 70,000 | 100,000 |
|---|---|---|---|---|---|
| `--in-order --at-once 16`: a stand-in's processor time for an edit, ms, in two runs | 1.2, 1.0 | 1.7, 1.4 | 1.9, 2.0 | 1.4, 1.8 | 1.6, 1.6 |
| An ordinary holder's | 1.1, 0.9 | 1.4, 1.3 | 2.1, 2.4 | 1.1, 1.9 | 3.1, 1.6 |
| In random order, four at once: a stand-in's | 2.0 | 3.1 | 6.4 | 15.7 | stopped |
| An ordinary holder's | 1.6 | 3.4 | 16.7 | 42.8 | stopped |

No save failed. The slowest took 6 to 9 s, during the restarts. A stand-in used about 150 MiB. In the second run the stand-ins were complete 230 s after getting their lines back,
and the file read back right from them alone. The first run's last read was unavailable, since my script had left only six of 14 servers up.

**Not cured by this: maps were decoded again and again.** In random order every server slows down, and ordinary holders most. Two thirds of a profile were in `Maps.load`, under the fetch that precedes each edit.
Scattered edits make a file's 64 maps outgrow the cache of 200,000 nodes, and each fetch then decodes a whole map for one path. That code is as in 0.5.0.
[Pages](paged-maps.md) have since mended it.
