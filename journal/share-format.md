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

## The strength of short hashes, each operation's cost, and the tags in use, as of 0.6.0

**Why 24 bytes are enough.** The writer chooses every hashed piece, with a random salt in it. A server that wants another
piece accepted needs a second preimage, which costs 2¹⁹² hashes, or 2¹⁴² if it may hit any one of 2⁵⁰ stored nodes. A
collision costs 2⁹⁶, and only the writer can use one, to give one version two contents.
Full hashes would add 32 bytes to each record, and an inner node would no longer fit in one SHA-256 block.

**Why 18 bytes are as strong as 24.** Two nodes can collide only under one lock, and a chunk that unseals has a lock that its writer cannot choose.

| To find | Hashes, with an opener | Without |
|---|---|---|
| Two contents under one leaf, for a writer | 2¹²⁸ | 2⁹⁶ |
| A second valid record of a chunk that unseals, for a writer | 2⁹⁶ | 2⁹⁶ |
| The same for a server, in any one of 2⁵⁰ stored nodes | 2¹⁴² | 2¹⁴² |
| The same in a chunk that the server chooses. Forging a signature is cheaper, at 2¹²⁶ | 2¹⁴⁴ | 2¹⁸⁸ |
| The opener of any one of a million closed chunks | 2¹⁰⁸ | |

These follow from the format. c is the number of chunks touched and h the tree's height: 8 at 1 MiB, 19 at 2 GiB. Times are
in [performance.md](../docs/performance.md).

| Operation | Fetched | Sent to each of ten servers | A server's work |
|---|---|---|---|
| Stat | each holder's headers | | |
| Read | 3 × (1,475c + about 32h) | | 5c hashes and a path, on three servers |
| Write or append | as a read, of the one or two chunks covered only in part; otherwise just a path | header + 1,475c + about 32h | one signature, 5c hashes, a path to each of two roots |
| Truncate, shorter | the new last chunk | header + at most 1,475 + up to 64h | the same |
| Truncate, longer | a path | header + up to 32h | the same |
| Create | | 1,475c + a header and a path per MiB | three signatures, 6c hashes |
| Insert or remove | the one or two chunks at the ends of the range, and the pages above them | as a write of those and the new bytes | the same |
| Replace | 3 × 25 bytes per old chunk, and a hash for each 128 KiB that is kept | as a write of the chunks that it lacks | reads and checks the old version to send its salts |
| Rebuild a share | 3 × 1,475c: 1.08 times the data | | decode and code again |
| Store | | | 1,475c and about 64c of tree; the records of ten shares are 3.60 times the data |

A 4 KiB write to a 2 GiB file thus sends about 26 KB in all if it is aligned, and 41 KB if it straddles two chunks.

`replace` finds the old chunks by their checksums, without fetching them. It seals each find under the chunk's old salt, which gives
the old leaf only if the chunk is the same. That trial ciphertext is never sent: a chunk that differs gets a fresh salt.

| Tag | Used for |
|---|---|
| `signing-seed`, `read-key`, `history-key`, `index` | hashes that derive keys |
| `cap` | a cap's checksum |
| `pointer`, `pointer-check`, `pointer-heir`, `pointer-read`, `pointer-write` | [pointers](../docs/format.md#pointers) |
| `ticket`, `upload` | the name of an [unfinished upload's ticket](../docs/design.md#repeating-an-interrupted-upload), and the fingerprint in it |
| `salts` | the secret from which a large change's [salts](../docs/format.md#sealing) are derived |
| `cache`, `properties` | the keys of a file's part of a [device's cache](../docs/design.md#the-devices-cache), and of its WebDAV properties on the device |
| `extents`, `nonce` | the key and the nonce that seal a table of [extents](../docs/format.md#extents) |
| `child-mask`, `digest-mask`, `aliases`, `names`, `lease`, `lease-mask` | [directories](../docs/design.md#directories), and [the mount's locks](../docs/format.md#a-mounts-lease) |
| `move-verdict`, `link-verdict`, `first-register` | [moves and hard links](../docs/design.md#moving) |
| `trash`, `trashes`, `no-file`, `removed`, `restored` | [the trash](../docs/design.md#the-trash) |
| `seal`, `seal-mask`, `unshared` | [taking caps back](../docs/cli.md#taking-caps-back) |
| `ancestor`, `ancestor-mask` | the directories that one was made from by `unshare`, in section 134 |
| `change-log`, `change-log-mask` | the secret and the read cap of a [synced directory's change log](../docs/design.md#the-change-log-and-the-sweep) |
| `offer`, `offered`, `combined`, `mailbox` | [combined appends](../docs/design.md#many-appenders): an offer's key and digest, a receipt, and a writer's signature for a mailbox |
| `header`, `claim`, `notice` | a statement's id, and the signature over that id |
| `badge`, `credit`, `authored` | [authors](../docs/format.md#authors) |
| `pass`, `deed` | the cooperative's and the owner's signatures |
| `hello`, `roster`, `move`, `tenure`, `holder`, `term`, `council`, `progress`, `succession` | signatures of the [protocol](../docs/format.md#messages) and of [membership](../docs/design.md#membership) |
| `invited-seed`, `device-seed`, `code`, `code-block` | hashes in invitations |
| `edition`, `quota-shelf`, `quota-node` | the name by which a patch is asked for, and the tree over the [list of quotas](../docs/design.md#rosters-and-addresses) |
| `record`, `roster-mark` | a [key file's](../docs/format.md#key-files) checksum, and a [roster's mark](../docs/design.md#rosters-and-addresses) |

| Byte | Hash |
|---|---|
| `K` | a chunk's key |
| `M`, `S` | the multiplier of a file's [checksums](../docs/format.md#checksums), and the mask of one |
| `P` | a piece |
| `N` | an inner node of a piece tree |
| `L` | a leaf: the top of a piece tree |
| `o`, `m`, `O`; `p`, `n`, `l` | an [opener](../docs/format.md#openers), the mask of its tag, and its lock; as `P`, `N` and `L`, in a chunk that has one |
| `T` | an inner node of the file tree |

## Smaller reasons, as of 0.8.0

Only holders of the write cap can compute derived salts. A server learns just that two changes to the same base put the same run in the same place. A small change keeps its random salts if it is tried again unchanged.

In the piece tree, 24 bytes are enough: a server needs a second preimage, at 2¹⁴² hashes or more, and only the writer can use a collision, at 2⁹⁶.

With an opener, 18 bytes are as strong as 24: two nodes can collide only under one lock, and a chunk that unseals has a lock that its writer cannot choose.

Section 130 tells a synced folder that its own copy may be the newer, and `follow` compares section 149. By section 146, a synced folder that has the file by a link or an alias leaves its own copy as it is.
By section 156, a removed tree that has the file counts as unchanged. Erasing follows section 177, and section 175 where the first pointer's versions have given way.
