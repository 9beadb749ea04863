# Insertions and removals

## The problem

Release 0.2.0 compared chunks in place. One character near the top of a 50 MB notebook moved every later byte, so the save sent
200 MB and took 80 s on a 20 Mbit/s line. A row in the middle of a 10 MB table sent 21 MB. The API had no way to insert at all.

Any cure had to leave the main job alone: the small save in place may gain no byte, round trip or call.

## Two designs

**A table of extents** above today's tree. Chunks keep their size and place, and a sealed table gives their order.

**Chunks of varying length,** cut where the content says, under a balanced tree whose nodes carry sizes. This is what
`save-by-renaming.md` sketched, and what backup programs do.

The second was built as `bench/varying_chunks.py` (`bb3189a`, and removed again). It cuts real content with FastCDC (1 to
16 KiB, 5 KB on average), keeps a real AVL tree, and lists each proof's nodes. It has no store, network or cipher. The table's column
is the product's planner, priced by the same rules: records, proof and header for ten servers, without framing. The file has 30 MB.

| Kilobytes, mean (p99) | Varying chunks | Extents |
|---|---|---|
| **100 bytes written in place** | 32 (73) | **24 (38)** |
| **An aligned 4 KiB written in place** | 52 (102) | **23 (23)** |
| 100 bytes read | 8.1 (17) | **5.8 (10)** |
| The first ten insertions | **31 (46)** | 43 (47) |
| An insertion or removal after 100,000 | **32 (69)** | 51 (120) |
| The notebook; the table; three scattered changes | **31; 28; 79** | 42; 40; 121 |
| One share, fresh; after 100,000 | 11.1 MB; **11.1 MB** | 11.3 MB; 12.7 MB |
| The whole file read, fresh; after 100,000 | 31.5 MB; **31.5 MB** | 31.7 MB; 33.9 MB |

Varying chunks win every row that has an insertion, do not wear, and would need no table for a first read. They lose the main job: a
random byte tends to lie in a long chunk, and a change can move the next cuts too, so the p99 of a save in place doubles or
quadruples. Smaller or more even chunks would narrow that, at more records and proofs for each byte; that was not tried. Three more
things decided, none of them measured. The store, repair and validation find a record by arithmetic, and would all need a second way for as long as old files
exist. Old files would need a rewrite before their first insertion. And servers would see the lengths, which fingerprint a text unless they are padded.

So the table was kept. No server code changed for it.

## Where the checksums live

A device that has never seen a file needs a rolling checksum of each old chunk.

| Option | Why not |
|---|---|
| A sealed list of checksums in the file | Every save in place would write one more chunk |
| None: fetch an old chunk after each mismatch, and search for it | A round trip or two for each change, and nothing to go on in repetitive text |
| **In the salt** | Kept |

A salt had 25 random bytes where 17 do, and `replace` fetched the salts already. Hiding 8 bytes of checksum there costs no byte anywhere,
and no call, because it happens inside the one that seals: 11.5 µs a chunk against 11.0. The first two options were only reasoned about.

No library fitted. The kept ones (`pyfastcdc`, `fastcdc`) cut by content, and the rsync bindings use unkeyed sums and their own signature files. Rolling in Python
would do a few megabytes a second, so it is 20 lines in the existing C module.

Two zero bytes in the checksum mark the salts that have one. Without them every chunk that was not found would have to be tried twice
more, in case it came from an older release.

## Keeping a much edited file compact

A plain split of a full chunk leaves two half-empty ones, and new chunks at the end of the tree take a request each. The rules in
`placing.py` were tuned on a 10 MB file under 100,000 edits of up to 200 bytes, counting chunks with no grid:

| Neighbours packed | Chunks reserved at a time | Space | Chunks written for each edit, mean (p99) | Requests for each MiB read | Chunks read |
|---|---|---|---|---|---|
| 5 | 16 | 1.20 | 2.2 (5) | 4.4 | 1.08 |
| **7** | **16** | **1.13** | **2.3 (7)** | **4.4** | **1.07** |
| 10 | 16 | 1.13 | 2.4 (8) | 4.4 | 1.06 |
| 7 | 32 | 1.23 | 2.3 (7) | 4.0 | 1.07 |

With edits of up to 8,000 bytes the size wanders, and the limit of 1.3 made the file plain again three times in 30,000 edits. Shortly before
the next time, a MiB took 30 requests and 1.16 times the chunks.

## Measured

`python -m bench.field insertions --easy --servers 10`: a 100/20 Mbit/s line, flash disks, every server 40 ms away. It ran twice on a 32-core
machine that had other work. The first run was over TLS at a load of about 15 to 40. The second was over the sealed transport at a load of about 55, when 5 to 17% of the field's packets
were late in all but the last three rows, so its times are too long. Saves are through the API, from a connected device that has never seen the file.

| | Goal | First run | Second run |
|---|---|---|---|
| The notebook: the first save; the median of five | 1.5 s, 0.3 MB sent | 0.61 s, 0.14 MB; 0.37 s, 0.09 MB | 1.31 s, 0.16 MB; 0.72 s, 0.11 MB |
| The table | 0.5 s, 0.1 MB | 0.29 s, 0.07 MB; 0.21 s | **0.59 s**, 0.08 MB; 0.34 s |
| Three changes in 30 MB: sent, received | 0.5 MB, 1.5 MB | 0.17 MB, 0.65 MB | 0.19 MB, 0.65 MB |
| 100 bytes into 2 GB against a save in place, at a place just read | 1.25 | 76 and 56 ms: **1.36** | 70 and 60 ms: 1.17 |
| The same at a new place | 1.25 | 131 and 100 ms: **1.31** | 115 and 99 ms: 1.16 |
| The first twelve, whose table is in the header | 1.25 | | 63 and 60 ms: 1.05 |
| A new device reads 100 bytes: plain; table in the header; with pages | | 43 ms; not run; 138 ms | 44 ms; 46 ms; 127 ms |
| 30 MB after 100,000 edits: space | 1.3 | 1.14 | 1.15 |
| Reading all of it | 1.25 | 4.2 and 3.2 s: **1.32** | 4.6 and 3.8 s: 1.18 |
| Reading 30 KB | 1.25 | 90 and 48 ms: **1.9** | 49 and 46 ms: 1.07 |

A third run had home lines and hard disks (`--servers 12 --cores 4`, with 2 to 10% of packets late). The first saves took 1.04 s for the notebook and 0.48 s for the
table. An insertion into 2 GB took 106 ms against 102 at a place just read, and 154 against 139 at a new one. No run emptied the servers' page caches. To
send the salts, three holders read their whole share, so a cold hard disk will add to `replace`, as it did before.

An insertion into a file with pages sends 74 KB against 35, which is 11 ms more on that line until the seventh server has it. So it lies near its goal, on either
side. The worn file's whole read receives 1.10 times the bytes in both runs, and takes 1.08 to 1.16 times as long in the simulator, which has lines but here no processor time.

On loopback, a plain file's small operations make no more calls in `client/` and `format/` than before: a write 297 against 299, one at a new place
334 against 337, an append 277 against 279, a small document 335 against 339, a read about 69 in both. Replacing 200 MB with one byte changed became
slower, 0.41 to 0.67 s against 0.21 to 0.24 s, because the checksums are compared in a pass of their own.

## Wrong guesses

- I took holes to be free. They are on disk, but quotas count every chunk of the tree, so free chunks needed a bound. Writing the file plain at 1.3 times is that bound,
  and also the only cleaner: nothing else has to find chunks that were lost track of.
- After a shift of one byte, each MiB of a stream lay in 257 chunks, one more than a request carries, and loopback reads took 1.4 times as long. Such
  files are now streamed 250 chunks at a time, and read as fast as plain ones.
- The answers to a read's first request bring one run of chunks, and 30 KB of a worn file mostly lie in two. That was the 1.9 above. The other runs are now
  fetched at the same time, by the last version's table.
- Sending small documents through the general search doubled their calls in `client/` and `format/`, from 339 to 717. They are first compared in place again.
- The chunks that an append reserved were listed before it, where the next append did not look, so a large one wasted 7%.
- Calls on one draft used to finish without waiting, so programs could gather them. With a table each takes several steps, and they now take turns.

## Not built

A copy that carries the keys of only its own chunks. Servers would have to copy between files again, and each extent would need a key, since
a chunk's key comes from the read key. That is not simple.

A buffer of recent edits in the header would spare most insertions their page. For scattered edits it only postpones the pages, and sends them all at once, which raises the p99.

## Room for earlier versions

Nothing here is built. This is how it fits the format as it stands.

**Not in the table.** Old chunks could stay in the tree under old tables. But a chunk opens with the read key wherever it lies, so a later
read cap would open every earlier version. Sealing them again under another key would double each save that is kept, and upload a whole file before overwriting it.

**A kept version is its own old header.** A header with its table describes a version completely, and the store already shares
subtrees between versions, so one costs the chunks that changed. Since an insertion moves no chunk, that now holds for insertions too.

| Need | Place |
|---|---|
| Which versions to keep | An optional section (a free tag above 127) that lists sequence number and id, 40 bytes each. Forty fit beside a full table. Devices of 0.3.0 copy it along, and servers that know the tag keep, repair and charge what it lists. The roster switches that on |
| More than forty | The section names an older kept version, whose own section goes on |
| Who saved it | Another optional section, sealed: the member's key and signature over the root and the sequence number. Servers check no second signature. One that an older device copied along fails that check, and shows as unknown |
| No ordinary read returns one | They are not among a file's copies. Servers give their records only to fellow servers, and to a request that the file's key has signed |
| A read cap opens none | By that same rule. With a server's help it does, as it does today for any version that a server has hoarded |
| Restoring | `replace`, from the kept version's stream. Chunks that both versions have are found and not sent |
| Forgetting, thinning | An ordinary save with a shorter list |

A hostile holder of the write cap can shorten the list too. Servers could go on keeping a dropped entry for some days, which needs no format.
Making a file plain again counts as a rewrite of it, so the version before would cost its full size.

## The writer's rules and the costs, as of 0.6.0

| Problem | What the writer does |
|---|---|
| Half-empty chunks waste space | It packs new bytes together with up to seven neighbouring chunks, whenever that saves one |
| Scattered chunks take a request each | Each megabyte of the file reserves up to 16 chunks at a time for its own growth |
| A later read cap could open removed text | A chunk that loses bytes is sealed again without them, and one that loses all becomes a hole |
| Quotas count holes | A file never has more than 1.3 times the chunks of a plain one. A `splice` that would leave more writes the file plain again, and `replace` moves its last chunks into the gaps |
| A table is not worth having for a few bytes | A file stays plain if that sends at most four chunks more |

A file of up to 128 KiB is compared with its old content, which takes fewer round trips. Content that appears twice is kept once
and sent once. The same search lets a device bring an old local copy up to date.

Chunks that release 0.2.0 or 0.1.0 wrote have no checksum. They are still found before the first change of a save and after its
last. Those in between are sent once more, and then have one.

An append also gives a file a table if another device overtakes it after it has been sending for over 30 s. What it has sent then stays in
its chunks, so it lands however often others append. That can leave up to 2 MiB of free chunks, which quotas count and later appends fill.

| In a file with a table | Against a plain file |
|---|---|
| A write in place | The same round trips. The header is up to 530 bytes longer |
| An insertion or a removal | Mostly one or two chunks, and at most nine, besides the new bytes. With pages, one more for each level |
| An append | The same round trips. With pages, one more chunk for each level |
| A read or an edit, once the device has that part of the table | The same round trips. One more if an edit needs neighbouring chunks that the device lacks |
| The same on a device that lacks it | Up to one more round trip, and one for each level of pages: one level up to about 3,000 scattered insertions, and two up to about 700,000 |

## The bounds, as of 0.8.0

Up to 40 entries lie in the header, which is enough for about a dozen scattered insertions.
A chunk that loses bytes is sealed again without them, so a later read cap cannot open them. Quotas count holes, so a file never has more than 1.3 times the chunks of a plain one.
To keep to that, `splice` reads and sends the whole file when removals have added up to about a fifth of it, and when
its chunks would pass the limit of 4 GiB.

An insertion or removal sends one or two chunks besides the new bytes, and at most nine, plus one for each level of pages. The header is up to 530 bytes longer.
A device that lacks the table needs up to one more round trip, and one for each level.
