# The unit of an edit: 4 KiB chunks

## The problem

A chunk is sealed, coded and hashed as a whole, so changing one byte sends ten records of the whole chunk. Members save on
uplinks of about 20 Mbit/s, where 100 KB takes 40 ms: a round trip. Small chunks make small edits cheap, but each record
carries 96 bytes of path and each chunk a salt, a tag and a leaf. The size is part of the format, so it cannot change later.

## What was built

The whole system, three times. Limits that count chunks were scaled to keep their size in bytes. Nothing else was tuned for
the larger sizes. Each passed the random-operations test against a plain file.

| Chunk | Record | Commit |
|---|---|---|
| 4 KiB | 1,475 bytes | `f6f7a51` |
| 16 KiB | 5,571 bytes | `8df5ea4` |
| 128 KiB | 43,800 bytes | `8893eec` |

`14791e9` removed the last two. They were measured as the same patches on `f6f7a51`; as committed, they also have one later
change to the store.

Each ran three times, in turn, with ten servers on one 32-core AMD EPYC machine that had other work (load 11 to 29). Byte
counts were the same in every run of the first command. Ranges are the lowest and highest of the three.

## On a member's link

`python bench/edit_unit.py`, which is in release 0.1.0: a warm 256 MiB file, unaligned offsets, one operation at a time. The link (40 ms round trip,
20 Mbit/s up, 100 down) is a queue inside the client, so it has no loss and no TCP slow start. Waits are medians of 5 to 30.

| Write of | 4 KiB: sent | wait, ms | 16 KiB: sent | wait, ms | 128 KiB: sent | wait, ms |
|---|---|---|---|---|---|---|
| 100 B | **25 KB** | **93–97** | 66 KB | 106 | 447 KB | 223–224 |
| 4 KiB | **40 KB** | **98–101** | 84 KB | 106–107 | 462 KB | 224–225 |
| 32 KiB | **145 KB** | **128–131** | 178 KB | 139–140 | 666 KB | 291–294 |
| 128 KiB | **499 KB** | **227–228** | 512 KB | 233–235 | 885 KB | 357–358 |
| 1 MiB | 3,814 KB | 1,627–1,639 | **3,644 KB** | **1,560–1,563** | 3,964 KB | 1,707–1,713 |
| 200 B, appended | **20 KB** | **49–50** | 61 KB | 60–61 | 443 KB | 169 |

| Read of | 4 KiB: received | wait, ms | 16 KiB: received | wait, ms | 128 KiB: received | wait, ms |
|---|---|---|---|---|---|---|
| 100 B | **17 KB** | 44–45 | 33 KB | 44 | 186 KB | 53–54 |
| 4 KiB | **23 KB** | 43–46 | 37 KB | 44–45 | 198 KB | 54 |
| 128 KiB | **206 KB** | 55 | 212 KB | 55–58 | 361 KB | 65–71 |
| 1 MiB | 1,146 KB | 178–182 | **1,095 KB** | **174–175** | 1,191 KB | 181–183 |

Small reads include ten servers' headers and a fourth, spare share.

## Storage and bulk

From the same command. Storage is the size of the ten servers' data files. A perfect 3-of-10 code would store 3.333.

| | 4 KiB | 16 KiB | 128 KiB |
|---|---|---|---|
| Stored for each byte of a large file | 3.703 | 3.426 | **3.353** |
| Stored for a 2,000-byte file | **24 KB** | 65 KB | 451 KB |
| Upload on loopback, MB/s | 96–130 | 101–130 | 92–125 |
| The client's CPU for that 256 MiB, s | 3.6–4.1 | 3.4–4.2 | 3.5–3.8 |
| Download, MB/s | 168–394 | 312–460 | 344–421 |
| The client's CPU for that, s | 1.06–1.16 | 0.96–1.25 | 0.99–1.11 |

The bulk speeds differ more between runs than between sizes. The 168 came with an unchanged CPU time.

## Mixed traffic on loopback

    python bench/saves.py --sizes 64M --files 4 --edits 100:30,4K:55,32K:10,128K:4,1M:1 --appends .2 --reads .5 \
        --rate 100 --seconds 15 --uvloop --seed 1    # and 2, 3

An open loop on four files of skewed popularity. Every operation was confirmed and every answer was right.

| | 4 KiB | 16 KiB | 128 KiB |
|---|---|---|---|
| Sent for each operation | **47–54 KB** | 65–70 KB | 256–259 KB |
| Received for each operation | **15–16 KB** | 29 KB | 153–156 KB |
| Save, median, ms | **3.4–4.2** | 4.3–4.7 | 5.0–6.2 |
| Save, p99, ms | 13–40 | 36–180 | 23–147 |
| Read, median, ms | **1.2–1.6** | 1.6–1.8 | 1.8–2.1 |
| One server's CPU for each operation, µs | 739–903 | 874–959 | 958–1,022 |

One edit in a hundred is 1 MiB and the machine was shared, so the p99 does not separate the sizes.

## The choice

4 KiB. It is the only size that keeps a 4 KiB save under 50 KB. 128 KiB doubles the wait of the main job and is out.

16 KiB is closer than the bytes suggest. It sends twice as much for a small edit but waits only about 10% longer, because two
round trips dominate, and it stores large files in 7.5% less disk. What decides against it:

- its median of 106 ms leaves no room under a p99 of 110, and an append already takes the 60 ms allowed to a save that needs no fetch;
- a slower or shared uplink turns the extra bytes into waiting;
- a small file takes 2.7 times the disk. A 16 KiB chunk wastes, on average, 6 KiB more of a file's last chunk, so its saving
  begins only with files of roughly 75 KB.

The price is 8% more disk for large files than 16 KiB would need, and 10% more than 128 KiB. A grid that held mostly large
files that are never edited should choose differently.

## Wrong guesses

- The estimate beforehand was 1% more storage. That counted only the salt and the tag. The path in every record
  ([share-format.md](share-format.md)) brings it to 8%, and the stored tree and index to 11%.
- The estimate was also 2.5 times the hashing in bulk. The hashes over the ten pieces cover the same bytes at any size, and
  no difference in the client's CPU showed above the noise.
- 28 KB was expected for a 4 KiB edit. That holds if it is aligned. An unaligned one touches two chunks and sends 40 KB.

Not measured: hard disks, and packet loss.
