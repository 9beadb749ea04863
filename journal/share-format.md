# The share format: a tree of pieces in each chunk, one sparse tree over the chunks

[docs/format.md](../docs/format.md) has the result. [edit-unit.md](edit-unit.md) has the choice of 4 KiB.

## The problem

A server must check its own share against one signed root with no secret. A writer must be able to compute the next root
after fetching little, while any three servers are dead. And a small edit must fit in about 50 KB.

## What a leaf commits to

| Option | To sign an edit, the writer needs | Storage over a perfect code | Fate |
|---|---|---|---|
| One tree for each share, as in Tahoe-LAFS | a path from each of the ten servers | | not built: a dead server's path is gone |
| A leaf over ten block hashes for each 128 KiB segment, each block hash a tree over its 4 KiB pieces | every share's siblings inside the block | about 1% (estimated) | rejected on paper |
| A leaf for each chunk, over its ten pieces | its own chunks, and one path from any server | 8.0% in records; 11.1% on disk (measured) | chosen |

The second was the starting design. Its flaw is that the siblings inside share 7's block are known only to server 7. With
that server dead, the writer can get them only by fetching the whole segment and coding it again. An edit would then send
little but fetch a whole segment, just when the grid is in trouble. It was never built, so there is no measurement of it. The
nearest is the 128 KiB variant in [edit-unit.md](edit-unit.md), where a 100-byte edit fetches 133 KB against 6 KB.

Turning the tree round, shares below and chunks above, removes the need: everything under a leaf follows from the chunk, and
everything above it is the same on all ten servers. The price is a path in every record.

That path is four hashes of 24 bytes. A flat list of the nine other hashes would take 216 bytes and not 96; full 32-byte
hashes would take 128. Only the writer chooses what is hashed, so servers face second preimages and not collisions.

## A sparse tree

Holes, and everything past the end, hash to zeros, and so does a parent of two such nodes. A node's hash then depends on its
chunks alone. Appending, truncating and writing far past the end each need one path, and a 4 GiB file of holes is a header.

The danger is a kept node that covers chunks which only one of the two versions has: a server could acknowledge a share that
it does not wholly hold. So the chunks between the two sizes always count as changed. `tests/format/test_tree.py` alters one
unsent chunk in random changes, with hashes from either tree, and each is refused.

Every chunk is padded to full size, so that all records have one length and an offset is a multiplication. A 2,000-byte
file takes 24 KB on the grid.

## Libraries or C

Small chunks mean many small calls. The first codec used only libraries (`20970fa`: cryptography, PyECLib with ISA-L, and
hashlib). `594a1a8` replaced it with loops in C around OpenSSL. Both give identical bytes.

| µs for one chunk | Libraries | C |
|---|---|---|
| seal | 5.25 | 1.53 |
| code and hash ten pieces | 49.2 | 9.85 |
| cut ten records | 3.2 | 2.93 |
| check one record | 6.3 | 1.06 |
| decode | 6.8 | 0.2 |
| unseal | 4.8 | 1.57 |
| *So one core could upload at most* | *71 MB/s* | *286 MB/s* |
| *and download, checking three records* | *134 MB/s* | *827 MB/s* |

The targets are 150 and 400 MB/s, before TLS, so the libraries could not reach them on one core. The price is a compiler and
OpenSSL's headers at installation. To keep the C honest, `tests/format/reference.py` implements the specification in plain
Python and makes the published vectors. The format's tests also passed once under AddressSanitizer and
UndefinedBehaviorSanitizer.

## What the format leaves open

A server cannot tell that the ten pieces are one codeword, so a holder of the write cap can sign a version that reads
differently from different servers. Readers could catch that by coding every chunk again, at 9.85 µs on top of 5. They do not,
since that writer could as well sign two versions.

## What testing found

The format's own code passed its reference, property and fuzz tests unchanged. The faults were all just around it. Each now has
a test in `tests/cluster/`.

| Fault | Cause | Now |
|---|---|---|
| An append was applied twice | Eight refusals were taken as proof that an attempt was gone, but three of them were lies | Every attempt is looked for in the next base |
| A reader could stop all saves of a file | A signed claim proves who made it, not who sent it, and each replay took a new turn | A held claim gets no second turn, and servers may not claim |
| A reader or holder could spoil an upload | Uploads were named by the header's session | They are named by the sender too |
| An edit of exactly 256 scattered chunks could never be saved | The client's and the server's limits differed by one | The client sends it in parts, or the limit allows it |
| Four connections took a server from 30 MiB to 1.5 GiB | Limits counted requests' bytes, and an 80-byte request has a 377 KB reply | Large reads wait for room |
| 2,951 of 5,000 files created at once failed | A full link failed requests | Saves wait for room, and a new file's retries need no claim |
| A pipe in non-blocking mode was saved cut short | "Nothing yet" was read as the end | The client waits |
| A refused upload kept a disk full for two minutes | Its parts were kept for a retry | They are dropped at once |

One of these took a second try. With ten servers and the client squeezed onto two cores that other work also used, 4,096
simultaneous creates still ended in "unavailable" errors. Letting a save wait longer while its servers were still answering
earlier requests did not cure that, and was left out. Keeping at most 64 saves on their way from a device, not 512, did.
