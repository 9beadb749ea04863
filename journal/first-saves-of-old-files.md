# Saves that take a third round

A round takes about 95 ms in the field, and the target for a save's p99 is 2.5 floors, or about 300 ms. So a save of three rounds is
at the edge of the slowest 1%, and one of four is in it. This entry is about the rounds that the device causes.

## The benchmark hid most of them

Its files were made a minute before the load, nine in ten by the device that then edited them. So nearly every sitting began under a
standing claim. Real files were last saved days ago, or by somebody else.

`--mix aged` sets the makers' clocks back a day for 90% of the files. Another household makes 20%, and saves 25% last. The old mix stays as
`new`. Popular files are edited again within a run, so even then only half to two thirds of the sittings begin with a claim. The servers are not
restarted, so what they keep in memory is not aged. `python -m bench.field.pool` runs both mixes, pools the seeds, and names each slow save's cause.

## The limit

A device that does not hold the claim needs three rounds. Two ways round that were thought through, and neither was built.

- **Send the claim and the version together,** to be stored only where the base is the newest. A version that few holders took then exists
  with no claim behind it, and liars can keep it in any case. A later writer hears one honest holder for it, and one for a rival's that seven
  acknowledged. That is the tie of [the fast path](first-save.md). Hiding the version until its second round only makes that round the write, and the notice a third.
- **Borrow the last writer's claim,** as a copy of its device would. The rules for twins make that safe. But every race between two members
  would then make twins, and those can leave a file unavailable for as long as one holder is away.

In the aged mix 17% of saves claim or are overtaken. Their median is 275 to 310 ms, and the p99 of all saves is about their p94. So with nothing
else wrong the p99 is 320 ms or so, where the floor's is 120. Only a claim that is made before the edit can bring it lower: see [the ways in](ways-in.md).

## What was tried

All in the simulator, where a run repeats exactly: seeds 1 to 3, 5,748 small saves, in ms.

    python -m bench.rounds --servers 15 --rate 50 --files 500 --seconds 40 --mix aged --seed N

Each row differs from the one that it names by that change alone. A to F had the membership poll switched off, since the early poll was not
yet built. From D on the runs had `--packets --loss 0.004`. G has the early poll and the work on the uplink too.

| | Change | Median / p90 / p99 | p99 by seed | p99 with two writers | Kept |
|---|---|---|---|---|---|
| A | None | 196 / 303 / 457 | 426, 546, 375 | 564 | |
| B | A, and four holders check an old claim | 195 / 290 / 450 | 435, 525, 370 | 580 | no |
| C | B, and claims wait for a notice | 195 / 289 / 441 | 452, 486, 367 | 527 | yes |
| D | C, on packets | 187 / 245 / 363 | 364, 393, 272 | 572 | |
| E | D, and every write after 0.1 s carries a claim | 187 / 247 / 350 | 360, 377, 286 | 479 | yes |
| F | D, and every fetch after a pause is a check | 187 / 248 / 364 | 365, 431, 257 | 571 | no |
| G | E, without checks | 188 / 275 / 340 | 349, 354, 276 | 380 | |
| H | G, and a carried claim polls at once if a rival has been met | 188 / 275 / 339 | 349, 352, 277 | 422 | no |
| I | G, and the same if the header lists another editor | 188 / 274 / 336 | 349, 353, 275 | 368 | no |

Any change deals the lost packets anew, which moves one seed's p99 by 20 ms or so. So no single gain here is beyond doubt at the p99. What each
removes is counted in a test.

### Must a standing claim lapse after 90 s? Yes

Paxos needs no lapse. It came in so that [a write in vain does not end as unknown](bugs/fast-clock-fails-colleagues-edit.md). Row B sent a *check* in place of
the claim: a claim that a holder grants only if a rival has come first. Once four had shown the device's own version, it wrote. That halved the
saves that claim, from 798 to 388, and took each of the others from 286 to 243 ms.

It was in the product for a few minutes. The wrong guess was that the lapse had only the purpose for which it was made. A claim also polls the council, and
in a day all four near holders may have been replaced. `test_three_liars_get_no_save_out_of_them_that_drops_the_others` then sent its edit, and ended as
unknown where it should end as unavailable. Nothing was lost, but a member can repeat only the second of those. A check with seven answers and a poll takes as long as a claim, less one
sync. Trusting a poll that another file of the group has just had would look good on 15 servers, and hardly ever apply on 900.
[The patch](patches/check-old-claims.patch) applies to `32ed3c2d`.

A read has always renewed a claim that was in memory. It now also renews one that an earlier process left in the device folder, so a program that
starts, reads and saves takes two rounds for the save.

### A rival's claim between a write and its notice

Under a standing claim, a notice counts only where no higher claim has been granted. A rival that came in that gap of one round cost the writer three more.
A holder now keeps claims waiting for the notice of a write that it has just acknowledged, for 300 ms at most. That only delays claims, as
the network may anyway, so no rule changed. `model/held_claims.py`, written afterwards, checks that with restarts and dead writers. The rival pays half a round on average, and all 300 ms if the writer has died.

The first version left a claim unanswered for ever if its own write overtook it at a holder that was still waiting. That was found by reading, and has a test.

### The claim that goes along

A device that had met no rival carried a claim only after a pause of a second, to spare ten servers a signature check. A first rival in that second cost
a fourth round. It now carries one after a tenth. That added 270 bytes to the mean save, and that check to about one save in five.

Such a claim begins its poll at the first grant, half a round late. Rows H and I ([patch](patches/poll-with-a-carried-claim.patch)) poll with the write. An overtaken save's median
falls from 309 to 300 or 295 ms, and every save costs 1 or 1.6 more polls. That is too much for the 3% of saves that gain.

### Directories, and saves that fetch first

Neither needed a cure. A change to a directory takes the same rounds as any save. A fetch goes to the nearest three, and such saves have a median of 206 ms and a p99 of 320 in row G.

## In the field

    python -m bench.field.pool --servers 15 --away 1 2 --seconds 21 --install ...

Release 0.5.0 and `4811f60a` ran in turn on 32 cores, seeds 41 to 43, four fields side by side. The newer has the early poll, the work on the wire and
earlier versions too, so this is not the gain of anything above. No operation failed. Over 1% of packets were late in 3 of the older's 12 runs, and 4 of the newer's; they are included.

| Hung, mix | Floor | 0.5.0 | Now | In floors | Its p99 with one, two and three seeds | A new device's p99, in floors |
|---|---|---|---|---|---|---|
| One, new | 101 / 136 | 374 / 752 | 224 / 400 | 2.21 / 2.94 | 377, 392, 400 | 5.68 to 3.47 |
| One, aged | 95 / 130 | 353 / 730 | 221 / 467 | 2.32 / 3.60 | 536, 460, 467 | 5.57 to 3.38 |
| Two, new | 109 / 261 | 358 / 767 | 218 / 505 | 2.00 / 1.93 | 504, 489, 505 | 3.21 to 1.86 |
| Two, aged | 97 / 261 | 377 / 915 | 225 / 622 | 2.32 / 2.38 | 634, 598, 622 | 4.18 to 1.79 |

With one hung, the target of 2.5 is missed. A new device's p99 is the worst of 42 saves: three rounds and 15 ms of starting.

The simulator's tail is not the field's. In the field, 44 to 47% of the slowest 1% took no extra round, only slow ones. Rivals had 15 to 26%, edits that queued 12 to 21%, and claims 14 to 17%.
The slow rounds were slower in the aged mix, and why is not known. One suspect is putting earlier versions away, which begins 45 to 60 s after a save, so that the aged fill's
edits fall due inside the timed part. In the simulator, whose disks never stall, keeping versions moves the p99 only from 369 to 373 ms (two seeds of 75 s).

That delay also means that **a run of 30 s or less never pays for keeping its own saves' versions.** The steady state needs `--seconds 90`, and was not timed for this entry.
