# What the slowest saves and reads wait for

The targets are 2.2 and 2.5 floors for a save's median and p99, and 1.4 for a read's p99. All three are missed. This entry says where the time goes. None of its trials was kept.

[A patch](patches/trace-requests.patch) to `525ece3a` notes every request of every operation. It ran once for each seed, on 32 quiet cores:

    python -m bench.field.pool --servers 30 --away 1 --jobs 1 --mix aged --seconds 81 --seeds 1 2 --keep DIR
    python -m bench.field.requests saves DIR/*-[12]     # or: reads

| Median / p99 | Floor, ms | Save, ms | In floors | Read, ms | Its p99 in floors |
|---|---|---|---|---|---|
| Seed 1 | 107 / 140 | 240 / 477 | 2.25 / 3.42 | 115 / 249 | 1.78 |
| Seed 2 | 74 / 123 | 212 / 390 | 2.86 / 3.18 | not noted | |
| Both: about 21,000 of each | 77 / 137 | 222 / 438 | 2.87 / 3.21 | 108 / 233 | 1.70 |

Nothing failed, and no answer was wrong. Hard disks were 58 to 80% busy, with 50 to 61 syncs and 12 to 26 reads a second.

## Saves

| Besides its two rounds | Of all | Median / p99, ms | Of the slowest 1% |
|---|---|---|---|
| Nothing | 87.0% | 213 / 334 | 30% |
| A fetch | 3.0% | 273 / 411 | 2% |
| A claim | 7.3% | 317 / 526 | 22% |
| A rival | 1.7% | 353 / 982 | 32% |
| A wait behind the device's earlier edits, or for a directory's look | 1.1% | 295 / 903 | 14% |

**The p99.** Saves of two rounds meet the target, at 2.44 floors. But 2.5 floors are 342 ms, which is about the *median* of the 9% that claim or meet a rival.
[That round cannot be dropped safely](first-saves-of-old-files.md#the-limit).

In 37% of the slowest saves the write was on time: within 40 ms of the seventh holder's quickest round trip. In 20% a near holder was just slow to answer, and in 10% it was probed, which means slowness or a lost packet.
In 14% the write had gone by TCP, and in 3% a piece was sent again. The trace missed 13%, which an earlier edit's task had sent.

**The median.** In the middle tenth, the seventh holder's quickest round trip is 77 ms. The write takes 107 and the notice 102. Another 5 ms pass before the write, and 5 after the seventh notice.
So 55 ms of the 68 over two floors are inside the rounds. In the simulator, with the same lines but idler disks and no processor time, the two rounds add only 14.
That points to the queue at the disks' arms, but the servers were not traced. The ratio also depends on the seed, since the floor's median jumps between near and far groups.

## Reads

| The last reply that one of the slowest 1% waited for | Share |
|---|---|
| A first answer with chunks, over 40 ms late with no sign of loss | 47% |
| A holder 250 ms away | 25% |
| A second request to a holder | about 12% |
| A poll that began late | 7% |
| A first answer that was probed for or sent again | about 5% |

Near holders are asked for the chunks, and send their word on the version in the same reply. So a busy disk or a thin uplink also withholds a witness, and a far holder must stand in.
In the five reads that we looked at singly, the slowest holder with chunks was 28 to 58 ms away, and took 105 to 448 ms.

## Trials

Each by itself, in the simulator, with seeds 1 to 6 pooled: about 7,900 saves and as many reads. Times are in ms.

    python -m bench.rounds --servers 30 --packets --loss 0.004 --households 16 --files 200 --rate 35 --seconds 40 --seed N

| | Save: median / p99 | Its p99 by seed | Read: median / p99 | Its p99 by seed |
|---|---|---|---|---|
| Unchanged | 197 / 385 | 561, 356, 361, 343, 315, 350 | 91 / 172 | 247, 170, 118, 172, 114, 115 |
| [Second copies](patches/second-copies.patch) of requests, where the eighth holder is far | 197 / 377 | 455, 377, 361, 349, 313, 342 | 91 / 172 | 218, 179, 118, 172, 114, 113 |
| [A read polls unless nine holders are prompt](patches/read-polls-unless-nine-are-prompt.patch), not eight | 197 / 378 | not noted | 90 / 134 | 246, 119, 106, 112, 114, 116 |

- Second copies helped on one seed of six.
- The earlier poll cures the simulator's largest class of slow reads, 46% of them, for a sixth more polls. **We took that for the field's largest class too, and there it is 7%.** It was not timed in the field.
- A second spare councillor, on top of the second copies, moved no p99 down by over 3 ms on three seeds. That run also placed the files differently, so it shows little.

## Not tried

- Asking a holder for its word and for its chunks in two requests, so that slow chunks withhold no witness.
- Asking a fifth holder for chunks as soon as one is overdue. Today that waits until seven have answered, and a quarter as long again.
- Finding why a save that meets a rival can take a second.
