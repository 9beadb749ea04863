# Combining the appends of many devices

## The problem

Holders give rival claims turns, and a turn takes a round trip. With servers 40 ms away, a ledger took 17 appends a second however many devices wanted it, and the last
of a hundred waited 5.8 s. A save of one round would have made that 5.1 s. A trial with one holder's mailbox, and no sealing or faults, took 0.4 s and sustained 257 a second. It left open how a
device learns the outcome when its combiner dies, and thought that the header's 256 tags were too few.

The limit for a combiner with a standing claim is four round trips, or 160 ms: collect, write, notice, and then the receipt's way back with the next offer's way out.

## What makes an offer apply once

| Option | Why, or why not |
|---|---|
| An offer is good until a header lists it | A liar could keep the offer of a killed device, and have it applied next week. That breaks "the next save settles it" |
| It is good below the number of its device's waiting claim | My first design. But that claim was never granted, so a later save can have a lower number, and the offer outlives that too |
| The combiner asks each device before it writes | Safe, but two more round trips, and one dead device stalls the rest |
| **It is sealed for one base** | Chosen. A base has at most one child in the file's line, so the offer is an ordinary attempt, and `Attempts` needed no change |

That choice paid twice. The device knows the very header that it appends to, so it runs its whole edit there first. Pointers, fences, `once`, the mount's checks and the order of calls need no
rules of their own: if the trial raises anything, the device takes its own turn. The price is that any other save voids all offers, which then cost a round trip to renew.

**The record.** A section would hold about 100 entries at most, and less beside `once`. The editors have 256 places, which release 0.5.0 already carries along and ages. An entry has no room for an offset, so
that is XORed into the tag's last two bytes. The other 48 bits and the exact mark identify it. 256 are enough because each offer names its device's old tags, also when it does not fit the version.

**The receipt.** The trial passed on the header and the notice. But a notice is signed before any holder has stored it, so one liar could have confirmed an append a round early. The receipt is made afterwards.

**The result.** A `Stat` must hold no later edit, or the next `if_version` overwrites one unseen. So the offers go first, the combiner gets the true version, and the others one that matches nothing.
A hash would have done for that, but programs sort by number and version. So it begins with zeros and the offset.

**Authors.** A credit has 176 bytes, and sections 2,048 in all. The combiner checks each credit, and lists the names under its own signature. History shows them as "via" it.

**Not all its own.** A young file that only one device has saved skips the trash. A combined version therefore does not count as its combiner's.

`model/combining.py` searches one append against a mailbox that replays everything, with four further versions. Each of seven rules is needed. It takes the save itself from the other models, and leaves `once` and replaced tags to the simulator.

## What it gains

In the simulator, with 100 bytes, 40 ms and 20 Mbit/s, one seed each:

| Load | Turns | Combined |
|---|---|---|
| 100 at once: the last ends after | 5.8 s | 0.56 s |
| 100 without pause: a second; p99 | 18; 10.8 s | 388; 0.55 s |
| The same with uneven lines and 0.5% loss | 14; 11.6 s | 320; 0.85 s |
| 10 without pause | 20; 0.50 s | 56; 0.44 s |
| 5 without pause | 20; 0.32 s | 27; 0.36 s |
| 4 without pause | 20; 0.27 s | The same: nothing is posted |
| 100 that pause, 100 a second in all: median; p99 | Beyond its capacity | 0.49; 1.1 s |

On real processes, three runs alternately with 0.5.0, on a machine with a load of 43 to 56 on 32 cores (`python -m bench.field ledger --easy --households 4 --seconds 8`).
The field delivered under 0.3%, up to 8% and up to 6% of packets late in the new runs, so only the first measured the product alone.

| 100 devices | 0.5.0 | Now | Target |
|---|---|---|---|
| At once: the last ends after, s | 6.8, 5.8, 6.6 | 0.69, 1.36, 0.83 | 1 |
| Without pause: a second | 17, 14, 15 | 318, 159, 255 | 200 |
| Their p99, s | 12.4, 12.4, 12.1 | 0.67, 1.62, 1.07 | 1 |

Through twenty mounts, on uneven lines, one run made 65 appends a second where the API made 68.

On the field's uneven lines and hard disks, on a loaded machine, three seeds gave 1.14, 1.15 and 1.33 s, and 192, 166 and 146 a second at a p99 of 1.0, 1.4 and 2.1 s.

## What it costs

- A lone append makes about 15 more calls of Python, of 1,040. A claim has one more byte. Nothing else on the wire changes until three claims wait.
- The mailbox sends each device the whole header: 300 kB a version for a hundred, which is 120 ms at 20 Mbit/s. That is the likeliest next gain, by several mailboxes for one combiner. It is untried.
- A waiting device now has an open attempt. So an outage leaves its outcome unknown, where it was "unavailable".
- An append through the cap of a replaced file still claims the pointer first, by turns.

## What went wrong

- With 300 busy devices, the first 192 kept their places, and the others queued for turns with their offers open. Five outcomes in 1,489 were unknown with no fault, at 87 a second. Two changes together gave none, and 268 a second:
  offers that do not fit free their tags all the same, and a queued claim's answers close old offers.
- One device that saved between the combiner's versions never found itself in anyone's way, so it never joined, and made the combiner claim each time. A device now counts who has saved between its own appends.
- Still open: a clock that is over two minutes ahead makes one version forget all but twelve tags. An append whose receipt is lost just then ends as unknown.

## New names in a directory

The mechanism does not carry as it is. Appends to one base commute, and two new names rewrite the same page. An offer would have to list the rows that it read and wrote, and its device fetch pages of each new base first.
Worse, renames and fences rely on any two saves of a directory conflicting, whatever rows they touch. That needs a model of its own. Meanwhile 20 devices that each make a file take 2.9 s (`python -m bench.field ledger names --easy --devices 20`, once).

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Offers

Turns give one save for each round trip. So while three claims wait, holders turn away a claim for appends of up to 8 KiB, and its device *offers* them instead.
`protocol/file/offers.py` has the rules, and `python -m model.combining` checks them.

1. The device tries its appends on the newest version, seals them for exactly that base, and posts them to a *mailbox*: the first holder that is neither far nor silent.
2. The mailbox makes one waiting device the *combiner*. That claims, collects up to 128 offers or 64 KiB, and saves them and its own as one version, in the usual two rounds.
3. The header lists each offer's [tag](../docs/design.md#exactly-once) and offset. The combiner sends it back with a *receipt*, and the calls that it lists return. The other devices offer again on that version.

An offer is an attempt like any other: the next save settles it, and any later header shows its outcome, whatever becomes of the combiner. A mailbox that lies or fails costs about two seconds,
and is then avoided for a minute. After two such, a device takes its own turn. Devices that append without pause go straight to the mailbox while at least five do so.

New names in a directory are combined in the same way, once the grid has `protocol-6`. Such an offer lists the rows that its edit expects and the rows that it leaves, so making one needs no fetch.
If a row is not as expected, for example because the name is taken, the combiner lists the offer as declined, and its device takes a turn of its own. Renames and removals always take turns.

A tag stays in the header until its device appends again. Offers fill at most 192 of the 256 places within five seconds, and further devices wait or take turns.
