# Trials on every packet that were not kept

## The problem

A small save takes four to six times the processor time of `bench/roofline/bare.py`, and the aim was three. A lost packet at the seventh holder delays a save in either round.

## What an operation consists of

Counted by `bench/roofline/calls.py` on loopback, at 33 operations a second.

| | A server's save | The device's save | A server's read | The device's read |
|---|---|---|---|---|
| Requests, each one call to receive and one to send | 2, and 0.3 in the background | 20 | 1, and 0.1 | 10 |
| Signatures | 2 checked | 3 made, and a claim's after a pause | 0 | 0 |
| Syncs | 2 | | 0 | |
| Reads of the socket | 2.4 | 8 | 1.2 | 4 |
| Calls of Python functions | 499 | 1,281 | 78 | 822 |

Two synced rounds to ten holders need each of those requests, signatures and syncs, but for the author's signature. So only the datagrams could be cut: see [shortened-writes.md](shortened-writes.md).
The log already gives one sync to all that arrive while the disk is busy. A notice could share more only by waiting, and its save waits for it.

## Trials

All ran on a machine with other work. The patches are in `patches/`.

| Trial | Without | With | |
|---|---|---|---|
| A round's ten datagrams leave in one `sendmmsg` (`send-many.patch`, called around each round). The device's µs for a save, in turn in one process | 4,111; 4,075; 4,345 | 4,053; 4,106; 4,219 | 1%. The cost is the kernel's work for each packet, not the call |
| The same for a read | 2,287; 2,415; 2,509 | 2,273; 2,352; 2,547 | Nothing |
| A server keeps no books at all for a session (`no-bookkeeping.patch`, unsafe). That is the most that native code for them could gain. µs for a save, by `side_by_side.py` | 2,372; 2,050 | 2,387; 2,011 | 0 to 2%. A third run passed its time limit |
| The same for a read | 1,380; 1,203 | 1,321; 1,106 | 4 to 8% |

So the transport was not moved to C. The profiler had shown a seventh of a server's time in it, and that misled: it charges the cipher, the system call and the first cold cache lines
to whichever function comes first. The device's side was not tried. Its transport is a fifth of the profile, which would bring 5.4 times bare to about 4.3.

**The aim is missed.** One run of `compare.py` at a load of 50 gave 6.0 and 5.4 times bare for a save on server and device, and 7.7 and 4.2 for a read. What is left untried is a whole small write in C, rules and store included.

## The busy server

`python -m bench.field busy --easy --servers 10 --server-cores 10 --files 150 --largest 3000000 --seconds 24`, in turn on a machine that ran nothing else. Those files are smaller than the default ones.
Small saves' median / p99 in ms, against an aim of 200. None failed. The difference is that of all changes since 0.5.0.

| 0.5.0 | `81a0cad3` |
|---|---|
| 100 / 308; 99 / 229; 98 / 273 | 100 / 169; 103 / 179; 103 / 270 |

## Sending twice

The simulated day of [thin-lines.md](thin-lines.md) at 20 Mbit/s, on ten servers that lose 0.4% of packets. Small saves' median / p90 / p99 in ms.

| | One of the ten hung | Two |
|---|---|---|
| With the loss | 191 / 230 / 346 | 216 / 308 / 437 |
| With none, which is the most that any cure can gain | 190 / 224 / 330 | 215 / 260 / 395 |

`send-twice.patch` repeats a small write or notice, and its reply, where neither the eighth holder nor a probe would make up for a loss within 60 ms. With two hung it took 216 / 311 / 458 to 216 / 273 / 419.
The seeds' p99 went from 501, 496, 310 and 434 to 473, 526, 276 and 417. It sent 16% more bytes, and large saves' p90 rose from 900 to 1,000 ms. With one hung and a margin of 15 ms, three seeds' p99 went from 341, 377 and 316
to 334, 384 and 337. A file seldom has two holders hung, and the spare holders already hide most losses, so it was dropped. Parity over two packets would save a third of the extra bytes, and was not tried.
