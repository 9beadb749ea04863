# The device's part in the slowest saves

A [trace of 0.7.0](where-the-time-goes.md#the-field) found that of the slowest 1% of saves, 27% had raced with their device's second process, 13% with another household, 20% were behind a large save, and 17% needed a claim.
Without any one of those groups the p99 would fall from 409 ms to between 391 and 401. So each cure below is worth a few percent of it, which is less than one run varies. Most were therefore timed on a load that has only its cause.

## A second process hands its edit over

A command claimed the file, which overtook the program beside it. That sat through the command's three rounds and then made three of its own.

| Option | Outcome |
|---|---|
| Leave the claim in the device folder | Built in an earlier release. It helps only once the command has ended |
| Lend the claim while the first process lives | Not built. It would work for every kind of edit, but the lender's next edit would wait for the borrower's two rounds, on new connections |
| **Hand the edit over** | Chosen, for writes, appends and replacements of up to 64 KiB. A function cannot be handed over, so directories still race |

The danger is a taker that is stopped with an edit in hand, and applies it an hour later on top of newer saves. Our first design allowed it one attempt, under its standing claim. That costs six rounds whenever another household has come first.
So the taker instead asks before each attempt whether the edit is still wanted. Each attempt then has a claim from before a moment at which the caller still waited, as the caller's own would.

A socket in the device folder would need no key, but breaks programs that copy the folder, and is left behind by a kill. An abstract socket can be reached by anyone on the machine, so its messages are sealed.
While reading the result we found that the taker counted such a version as its own. A mount could then have discarded a file with a command's edit in it as its own temporary file. It now counts as shared.

On real processes, two askers made 1,458 appends while the taker was stopped or killed every few seconds. 445 were handed over, one had an unknown outcome, and all that returned were in the file once, in order and at their offsets.

**Cost.** If the taker is killed in mid-save, the asker's outcome is unknown, where alone it would have succeeded. A stopped process costs each first save 20 ms. Windows has no hand-over.

`python -m bench.field device second --easy --servers 10 --seconds 25` ran three times in turn with 0.7.0, on a quiet 32-core machine. A program saves each of ten files twice a second, and new connections save them a tenth as often. In ms:

| | 0.7.0 | Now |
|---|---|---|
| The program's saves: p99 | 222; 180; 193 | 162; 171; 165 |
| The new connections' saves: median | 152; 152; 152 | 108; 108; 107 |
| Their slowest, of about 55 | 279; 187; 205 | 217; 183; 174 |

That compares whole releases, and 4 to 12% of the field's packets were late. The gain to the p99 of the mixed load was not measured by itself.

## Answering a losing write at once: built, and left out

A write that meets a rival carries a claim, and its refusal waits in the queue with that claim. So the loser can keep its holds at other servers, and both then stand still for 300 ms. [The patch](patches/answer-a-losing-write.patch) answers at once, and drops the claim, if another session has the turn.
In the simulator two devices saved within 100 ms of each other, 800 times on each of two seeds, with 0.5% loss. The last column is from `test_a_handover_among_many_nearly_always_costs_one_extra_round`, which allows 12.

| | Median | p90 | p99 | Over 600 ms | Of 120 saves among eight devices, those with a further round |
|---|---|---|---|---|---|
| As it is | 312; 343 | 418; 467 | 692; 694 | 12; 17 | at most 12 |
| Answered at once | 316; 345 | 407; 467 | 592; 643 | 6; 9 | 44 |
| Only if nobody else waits, and the writer repeats the same claim | 321; 353 | 433; 477 | 606; 630 | 8; 11 | 34 |

It helps one racing save in a hundred, and such races are 0.7% of saves. It makes a quarter of the hand-overs on a busy file ask again. The earlier trial had not measured that.

## A segment's writes go as datagrams

`python -m bench.field large --servers 10 --flash`, on a busy machine, in ms. Each is the median of eight.

| Save | By TCP: first; second; a small one after it | As datagrams |
|---|---|---|
| 128 KiB | 327; 256; 112 | 259; 256; 113 |
| 380 KiB | 587; 547; 116 | 593; 590; 141 |

The gain is the dial. An earlier trial had sent up to 400 kB so, but that size gained nothing here and delayed the next small save. The limit is 64 KiB for each holder, or a save of 170 kB.
Only streams obey limits on bandwidth, so a write keeps to them where one is known. A new device can pass a volunteer's limit by one such write.

## A claim along with a read: built, and left out

A trial had taken the share of saves over 350 ms from 4.0% to 3.5%, but by letting its benchmark say which reads an edit would follow. `expect_edit` does that already, and mounts call it.
A device that has to guess may not claim for every read by a write cap, since that costs ten syncs and overtakes a writer who is pausing. [The patch](patches/claim-with-a-read.patch) claims only for a file that this device has saved before, and that has rested for two minutes.
In `python -m bench.rounds --seed 3 --files 600 --seconds 100`, saves that claim fell from 13% to 12%, and the p99 from 514 to 504 ms. That is too little for letting reads change what servers hold.

## A new device's first read

It had gone from 141 to 211 ms when reads began to need a poll. A device that knew no distances sent the poll along with a claim or a notice, but with a read only after seven holders had answered. It now goes along there too, at 11 more small packets.
In `python -m bench.rounds --servers 30 --packets --seconds 20 --files 100 --unconnected 0.3`, the median fell from 143 to 85 ms on seed 1, and from 196 to 119 on seed 2. The poll's rules are unchanged.

## The claim inside the header does not pay

Leaving the carried claim out altogether had saved a device 15% of a paced save, so a header that stands for it was expected to do nearly as much. A sampled profile of 2,400 saves shows where a save's time goes:

| Part | Share |
|---|---|
| Sending 20 requests, and receiving their replies, in the transport | 32% |
| The event loop's waiting and timers | about 8% |
| Counting the replies, and decoding them | 9% |
| Building and sealing the change | 7% |
| Making and signing the header, with its author | 7% |
| Preparing the carried claim | 6.5% |
| of which its signature | about 1% |

A header could replace only that signature. The rest is the lookup of the device's floor, the length of the turn and the bookkeeping for an answer, which are needed wherever the number travels.
Servers would also have to keep and show a whole header as proof of a claim. So the format stays. The ten empty answers to a carried claim now take a short cut.

## Processor time: the target is missed

The aim was 0.7 of 0.7.0's. In the same runs, `python -m bench.field device paced saturated` gave these µs for a save:

| | 0.7.0 | Now | Ratio of medians |
|---|---|---|---|
| Paced | 4,678; 4,439; 4,635 | 5,181; 5,314; 5,064 | 1.12 |
| Saturated | 2,979; 2,838; 3,070 | 3,323; 3,517; 2,999 | 1.12 |

So it has risen. This release adds the day and the earlier authors to each header, notes every holder's clock, and times each round for its alarm. [Counts and later runs](processor-time.md#what-080-added) put the rise nearer 4%.
In the profile above no function of the saver has over 3% by itself. What stands in the way is 20 requests through a transport in Python: a third of the time, and the only part that one change could remove.
