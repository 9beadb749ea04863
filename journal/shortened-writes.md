# The bytes of a small edit

## The problem

A 100-byte edit to a 2 GB file sent 35.7 kB in 40 packets. By arithmetic, 3-of-10 coding of 100 bytes and two signatures need 2.3 kB.

| To each holder | Before | Now | Least in this format |
|---|---|---|---|
| The chunk's record | 1,475 | 1,475 | 1,475 |
| The header | 637 | about 580 for these four | 240: the signature and the author's credit |
| The path's 20 hashes | 640 | | 0, if the holder has them in memory |
| The claim that goes along | 175 | | 64 |
| Framing, ids and numbers | 70 | | about 70 |
| The packets' heads | 309 | 206 | 206 |
| The notice | 264 | 264 | about 175 |
| **To all ten** | **35.7 kB, 40 packets** | **25.3 kB, 30 packets** | **22.3 kB, 30 packets** |

**One packet for a write cannot be had in this format.** An edited chunk is sealed under a new salt, so all of its record changes, and a record is longer than a datagram's 1,275 bytes.
To keep the salt would reuse a key stream. A sealed patch beside the old chunk would fit, but it changes the format, every read would pay for it, and removed text would stay on the disks.
A holder that applied a patch to its record would have to read that from its disk before it could check the new root. [edit-unit.md](edit-unit.md) has the price of other chunk sizes.

## Options

| | |
|---|---|
| A new message that names the base, from which the holder rebuilds the header and takes the hashes from its tree | Not built. It would also serve a sitting's first save, but only for the header, since the tree is in memory only along recent edits. It is a second form of the write for every rule, model and test, and must know each section of a header |
| **Deflate all but the records against the file's last write in the same session** | Chosen. It lies beneath the protocol, and restores the request byte for byte. It also removes a long list of editors or of extents, without knowing of them |

A dictionary must have been answered, so that no loss holds up a second request. A server that has dropped one says so, which costs a round trip.

## What it gains by itself, and costs

| | Without | With |
|---|---|---|
| Households' bytes in the simulated day of [thin-lines.md](thin-lines.md) | 239 MB | 220 MB |
| Its small saves at 5 Mbit/s: median / p99 in ms | 218 / 903 | 215 / 849 |
| Each seed's p99 | 1,056; 872; 1,105; 645 | 866; 773; 1,030; 725 |
| The device's µs for a save, in turn in one process on a loaded machine | 3,954; 3,936; 4,124 | 4,111; 4,075; 4,345 |

The last row was taken before the quickest level of deflating was chosen, and not again. A server keeps up to 16 MiB of texts. A listener learns a little from the size, which the threat model now says.

## A wrong guess

That these bytes were why the p99 at 5 Mbit/s was over a second. Seven shares of 3.3 kB take that line 37 ms. The tail was documents and the saves behind them.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### What a session keeps

A small write is a holder's records, and a *text* around them: the header, the path's hashes and perhaps a claim. Both ends of a session keep that text, and the file's next write
within 20 s is deflated against it (`shortening.py`). The server restores the request byte for byte, and then checks it like any other. So a small edit is two datagrams to each holder,
however large its file. The zeros of a last record's [gap](../docs/format.md#gaps) are left out too. A server keeps 64 texts for a session, and 16 MiB in all. If it has dropped one, it gets the whole write a round trip later.
