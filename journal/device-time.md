# A device's processor time for a small save

## The problem

Release 0.3.0 took 4.6 times `bare.py`'s processor time for a save at 33 a second, and 6.7 times when saturated. The targets were 1.5 and 1.75.
**They are missed.** With one socket and native packets, a save was still 1,285 Python calls, and no function had a twentieth of the time.

These figures are `compare.py`'s loads on 16 files of 4 MiB, from one virtual machine whose host was shared. Every device used the same new servers.
Medians of eight rounds in random order, with the range.

| | At 33 a second, µs | Median wait, ms | Saturated, µs |
|---|---|---|---|
| Bare | 1,219 | 2.5 | 469 |
| 0.3.0 | 5,074 (4,577 to 5,651); 4.2× | 6.0; 2.4× | 3,693 (2,809 to 5,294); 7.9× |
| `c55af1b`, before these changes | 4,545 (4,002 to 4,946); 3.7× | 6.0; 2.4× | 3,079 (2,308 to 3,709); 6.6× |
| `3149534`, after | 3,558 (3,246 to 3,991); 2.9× | 5.1; 2.0× | 2,148 (1,646 to 2,513); 4.6× |

## Each change

Medians of five rounds in a fixed order. Rounds differed by a tenth, so only the first change stands clear of the noise by itself.
Each row also has whatever else had changed meanwhile.

| After | Commit | Calls; bytecodes | At 33 a second | Saturated |
|---|---|---|---|---|
| Nothing | `c55af1b` | 1,285 | 4,192 | 2,739 |
| No replies to a notice, which leaves after the caller has its result | `53871fa` | 1,037; 29,700 | 3,825 | 2,067 |
| No claim with frequent saves, where no rival has been met | `c6e8003` | | 3,577 | 2,261 |
| The known tree walked in C | `6369a9e` | 2,700 bytecodes fewer | 3,873 | 2,263 |
| Links looked up once; no turn of the loop to let others follow | `9ec4763` | | 3,904 | 2,353 |
| Datagrams sealed by OpenSSL directly | `bc29a51` | 732; 22,000 | 3,569 | 2,405 |
| No steps that only some saves need | `a109f64` | 675; 21,300 | 3,385 | 1,919 |

Three more were not timed by themselves. Ten late sessions now share one waking. A save leaves no cycle, so 200 saves need one collection of garbage and not six.
And each packet on a lagging holder's stream had walked all its requests, which in one saturated run made 3,000 calls for each save.

**The claim** goes along after a pause of 1 s, or of 0.1 s as before once the session has met a rival. Dropping it would give 2% of the field's saves a third round.
In `bench.rounds`, 1,535 saves had a p99 of 326 ms with the new rule and 336 with the old, and as many took one round.

**The notice** may now be lost with one datagram, as it could be with its writer, and [holders make up for that](lost-notices.md). It leaves when the caller next awaits, and so no longer delays the result.

**The cipher** has two ways. OpenSSL 3.0 does 3.6 GB/s where the `cryptography` package's own does 6.7, so long packets keep to that.

## Where the rest is

As a bound, a save was written as twenty straight lines over `Link.send`, for one known chunk, with no queue, retry, witness or cache. It took turns with the real one in one process.

| | µs | To bare, 1,233 |
|---|---|---|
| The event loop's sleep alone | 266 | |
| The straight save, without a notice | 1,916 | 1.55 |
| With a notice | 2,395 | 1.94 |
| The real save | 3,289 | 2.67 |

So of the gap, a third is the transport's Python and `asyncio`, a quarter the notice, and the rest the layers from `File` to `Round`. No rebuilding of those layers reaches 1.5 while
notices are prompt, and a second, short path would repeat their rules. The next step would be a session's bookkeeping in C. Their rebuilding as a pure machine was not tried.

The time is cache misses. A signature takes 18 µs in a loop, and a header's signing 159 in a save. Twenty sends take 640, most of it in waking servers. A save runs 7,300 *different* bytecodes,
and the changes above removed mostly repeated ones.

`bench/roofline/interfaces.py` shows no interface with a cost of its own worth chasing. Two runs each, alternately, in µs:

| 100 bytes | Awaited | In 2 GB | Appended | Blocking | fsspec | Mount |
|---|---|---|---|---|---|---|
| 0.3.0 | 4,059; 4,632 | 3,998; 4,392 | 4,389; 4,349 | 4,666; 4,561 | 4,611; 4,749 | 4,793; 5,209 |
| Now | 2,961; 3,390 | 3,140; 3,486 | 2,988; 3,241 | 3,223; 3,495 | 3,393; 3,694 | 3,412; 3,656 |

## Bytes

The target for a 100-byte edit was 24 kB, and is missed too. With IP's headers and the notice:

| File | Its write, in bytes | Sent, kB | With a claim |
|---|---|---|---|
| 1 MiB | 2,261 | 27.2 | 30.2 |
| 64 MiB | 2,453 | 29.1 | 31.9 |
| 2 GB | 2,613, and so three datagrams | 31.8 | 33.5 |

The record, the header, the notice and the packets' own bytes come to 23.5 kB. The rest is nearly all the path, which lets a holder acknowledge without reading its disk. Leaving it out
would save 1 to 3 ms at 20 Mbit/s, and risk a seek or a second round. It stays.

## What failed

- **One system call for ten.** `sendmmsg` took 146 µs where ten calls took 150, in C with sleeping receivers.
- **Slots for `Call`,** whose 31 attributes cost it a dictionary. It was removed untimed, since it touched 3% of the bytecodes and needed a list to keep up.
- **A wrong guess:** that halving the calls would halve the time. It took a fifth off.
