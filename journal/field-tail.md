# The slowest 1% of saves in the field

## The problem

With the cache and standing claims in ([first-save.md](first-save.md)), the median save was near its goal and the p99 was not:
382 and 388 ms on two seeds, three times the floor's. `python -m bench.field.plot` splits each save into the steps of
`protocol/file/saving.py`, and the slowest were of four kinds.

All figures here are from `python -m bench.field peak --servers 15 --rate 50 --households 30 --files 800 --seconds 45` on an
8-core machine. Each server has the same load as in the full field. One server away is 7% of 15, against 3% of 30, so
this is the harder case. The floor was 73 to 80 ms at the median and 117 to 130 at p99. Release 1 took 207 and 730.

| Kind | Why it was slow | What was done |
|---|---|---|
| An overtaken standing claim | Write in vain, claim, write: three rounds with a sync each | The write carries a claim, which a holder grants only if it refuses the write. Two rounds |
| The second edit of a sitting | It queued behind both rounds of the first, and then did its own | It follows the first as soon as that is sent |
| An edit at a new place | Three of the four nearest must answer, and the nearest are everyone's favourites: their disks and thin uplinks queue | Rank by how late each server's chunks have lately been, and ask five for an edit's chunks |
| Any save while a holder is away | The seventh of nine is often a 120 ms server with a lost packet or a busy disk | Nothing. See below |

After these the p99 was 339, 385 and 313 ms on seeds 1 to 3, and the median 124, 142 and 117.

## Tried and dropped

- **Sending large writes in pieces that small ones overtake** (`e86b233`, removed in `5e01dc5`). The guess was that a save of
  400 kB, which fills the uplink for half a second, caused its household's tail. The p99 of small saves did not move, and
  large ones went from 440 ms to between 620 and 920. Parts of an upload still go in pieces, where it does pay.
- **Delaying a sync on a holder that is not needed for the quorum.** A near holder has tens of milliseconds to spare before the
  seventh answers, and could gather more saves into each sync. That would lower the disks' load, of which syncs are 25 points
  and reads 19. But the spare holders are exactly what hides a lost packet, so it would buy the disk target with the p99. Judged by that
  argument, and not built.
- **Replacing the vote of a single absent holder at once,** and not after 15 minutes (`GRACE_S` in `succession.py`). The guess was
  that ten voters would bring back the median of 1.23. On seeds 1 and 2 it fell only from 126 and 138 ms to 119 and 132.
  The p99 rose from 336 and 362 to 365 and 386, and that of unconnected saves by a third, probably
  because devices had to learn the new view.
- **Fewer spare fetches.** Each is four points of disk load and about 1 ms of the median. Without them, one lost packet in the
  fetch is the save's tail.

## What is left

The floor is one round, measured with every server up and no reads on the disks. A save that needs two rounds adds two
draws from a slower distribution than that, so its p99 cannot be much under 2.5 times the floor's. With no server away the
median was 1.23 times the floor's and the p99 2.86. Saves at a known place, which are one round, had a p99 of 2.2 to 2.6: the
difference from 1 is the absent holder, reads queueing at the same arm, and 25 kB on the uplink where the floor sends 14.

Three designs could move it, and none was built.

- **Grant claims without a sync.** A server records that it may have granted any number up to a minute ahead, and after a crash
  behaves as if it had. That takes a sync out of one save in five. It changes what a restart may forget, so it needs the
  model first.
- **Edit without fetching.** An edit could be stored as a small patch over a chunk that the writer has never seen. Every
  reader would then pay for the patches, and the signed format would change.
- **Smaller chunks.** 100 bytes would send a quarter as much with 1 KiB chunks. [edit-unit.md](edit-unit.md) has what that costs
  in space and bulk speed.

## A wrong guess about the field itself

Thirty-server runs on a busy machine collapsed, with a p99 of seconds, which looked like a fault of Tenfold's. It was the
one thread that carries all packets, starved of processor time. `peak` now prints `carrier_busy`, since a run that comes near 1
measures the field as much as Tenfold.
