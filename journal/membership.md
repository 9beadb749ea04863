# Ten slots and a council, without leases

## The problem

After 15% of servers vanish, 5% of files have fewer than seven holders, so stand-ins must acknowledge. When four old
holders return they must not serve last night's data, yet the four survivors of a ten-server grid must go on serving.
Those two sets of four see the same thing. Something outside the ten has to tell them apart.

## Options

Only the last was modelled and built. The others were rejected by argument, not by measurement.

| | Leases and fences (the starting design) | One epoch for the group, by consensus | Ten slots (chosen) |
|---|---|---|---|
| Holders | A list that grows and is struck off | Ten | Ten |
| A save needs | All but 3 of those named, less those known fenced beforehand | 7 in one epoch | 7 with no higher bid known |
| Old holders are stopped by | A lease that runs out | A poll when reading from four | A poll when reading from four |
| Clocks | Bounded drift, counting through suspension | None | None |
| Kinds of change | Join, fence, strike-off, leave, lease recovery | One | One |
| A restart | Joins | Seals the group while headers move | Joins; the other nine carry on |
| Ten restarts at once | Ten joins | Ten proposers duel | Ten joins |
| A false suspicion | Can never be taken back | Costs a change | Costs a change |
| Watchers when the roster changes | Open | Part of the epoch | One more published change |

Three observations removed most of the starting design:

- **Seven answers need no lease.** A newcomer tells four witnesses before it counts, and any seven include one of those.
  Only a read from four to six needs more, and that read has already waited for late servers, so it can afford to ask
  the watchers itself. That turns 21 standing renewals for each server into one round trip in a rare case.
- **A replacement is a restart with an empty disk.** Both put a higher term on one share number. With that, there are
  always ten holders, and no duplicates to rank or strike off.
- **Nobody needs to agree on who wins a slot.** The higher bid does, so a view is a row of maxima.

The price: a join needs a majority of the council, so with five of ten up a restarted server is not a witness (the
starting design needed seven too). And a save that is in flight during a join may lose that slot's word.

## The model

`model/` has one save, one reader, and every message of a join, a poll and a handover as a step of its own. It leaves
out claims, warrants, eras and splitting, which only the simulator covers; [doubts](lost-disks.md) have a model of their own. Two slots with a quorum of two keep the
overlap of one. Each process is capped at 4 GiB. `python -m model --schedules 3000` finds no stale read:

| Setup | States |
|---|---|
| Two joins with a restart and an old disk; with two empty disks; with a power cut | 13,516; 4,300; 11,232 |
| A brand-new grid, three joins, an old disk | 12,390 |
| Two concurrent joins; three | 112,474; 102,330 |
| Three slots, a join, an old disk | 93,558 |
| A stand-in, with a councillor's old disk, a poll and gossip | 335,298 |
| A join during a handover | 68,360 |
| Two joins and an old disk, holders on the council | 4,609,598 |
| Ten slots on 10 (running and new), 14, 21 and 31 servers | 15,000 random schedules, 11,675 with the save confirmed; all recover |

Two concurrent handovers were near the memory cap when I stopped the search, so they are checked only at random.

Without each rule (`--remove`):

| Rule | What happens |
|---|---|
| Every start is a join | Stale read in 3 steps |
| A newcomer publishes that it holds the slot before it acknowledges | 7 steps |
| A word does not count with one that knows a higher bid for its slot; the bid comes before adopting; four sources must be witnesses; a read from four polls | 9 steps each |
| A source has not restarted since it heard the bid; a handover is published before the old council is dropped | 10 steps each |
| An empty disk is no source | 11 steps |
| A source still holds its slot; during a handover both councils record | 14 steps each |
| An answer shows an empty disk only if its sender knew that it held the slot | 18 steps |
| A councillor that has not polled counts for less | 13 steps |
| A councillor answers twice in one run | No search finds it. A written schedule with three old disks does, in 35 steps |
| Seven disks stand in for four witnesses | No recovery from a power cut |
| A handover publishes a second time, to carry the old council's knowledge over | Nothing. Removed in ca212ce: the view that drops the council carries it |

## What I had wrong

- **"Everyone answered, so the rest are empty."** I had convinced myself on paper and built it. Two million states in,
  a stand-in answered a joiner, then took a slot, and its earlier answer passed for an empty disk (c8c503d). The random
  schedules never found it.
- **A write may replace the claim that it was made under.** A joiner passes over an unsaved version, and the claim went
  with it. Claims now stay until a save reaches their number.
- **Seven denials will come.** With three emptied disks only six can. The simulator left a file unreadable for ever.
  Holders that took their slots back lost their say in the same way, so a denial now names the tenures that it covers.
- **Seven equal stamps are simplest.** They are, but one holder could send each server another bid of its own, and no
  seven ever agreed. Only the bids for the counted slots matter, so equal stamps are now just the fast path.
- **One warrant is enough.** A stand-in could collect one for each slot as its holder restarted, show all ten at once,
  and own the group for good. Becoming the holder now takes a second warrant, which a server with two bids cannot get.
- **A new bid for each try.** Two servers that could not join yet woke each other with every bid: 45,000 polls in three
  simulated seconds.
- **Backing off by the count of tries.** A burst of wake-ups used up the short rests, and a doubt then waited a minute.

## Placement

Hashing each server against each group was ruled out because a server's neighbours grow with its groups. On a ring
they do not, but random points fill disks unevenly, by about a third. So the roster numbers the servers, and the points
are multiples of the golden ratio. A fixed number of groups would make ten servers each join a thousand groups at every
start, so groups split, which is local: both halves have had the same history.

| Servers | Groups | Fullest disk ÷ mean | Groups | Fullest disk ÷ mean | Neighbours |
|---|---|---|---|---|---|
| 40 | 128 | 1.06 | 64 | 1.06 | 31 |
| 111 | 256 | 1.08 | 128 | 1.13 | 31 or 32 |
| 900 | 2,048 | 1.05 | 1,024 | 1.05 | 32 |
| 1,000 | 2,048 | 1.07 | 1,024 | 1.07 | 31 |

I began with the left-hand numbers (666ee5a) and halved them (d35dc3b), dropping a restart's first poll as well. On a
busy machine, 1,000 servers then started in 31 s in place of 43, and idled at 0.16% of a core in place of 0.55%; the
earlier idle figure was taken sooner after the start. The cost is that a split moves twice as much.

## Overload

I expected an overloaded grid to replace live servers and so overload itself further. With 100 servers and 20 busy
loops on one core, and 300 writers for a minute, 60% of saves failed and no slot changed hands. Silence is counted in
the suspecting server's own ticks, and four endorsers each have to fail to reach the holder too.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Publishing and polling

| Step | Needs | Of 10 | Of 14 | Of 21 |
|---|---|---|---|---|
| *Publish* a change | A majority of the council and at least seven, each answering twice without a restart between | 7 | 8 | 11 |
| | Or three more, answering once | 10 | 11 | 14 |
| | For a bid for another server's slot, also at least ten of a larger council | 7 | 10 | 11 |
| *Poll* for changes | Enough to meet every such majority | 4 | 7 | 11 |
| | Three more, if they may be on [old disks](../docs/design.md#old-disks). Those known to be old count only if every holder answers | 7 | 10 | 14 |

| A device that wants to | Needs |
|---|---|
| Save or claim | Seven witnesses, none of which knows a higher bid for another's slot. Equal stamps show that. Above ten servers, also the other three, or a poll with three answers to spare. So it needs eight of 11 servers up, nine of 12, and ten of 13 to 19 (eleven of a larger council) |
| Read | All ten such witnesses; or four, and a poll that shows none of them outbid. That too has three answers to spare, but never needs more than all but six of the council: eight of 14, eleven of 17, 14 of 21 |

Any ten that have recorded a bid meet a read's poll in four councillors, so three liars cannot hide it. Unless all ten witnesses answer, a stand-in counts only once a poll shows its certificate for holding the slot.

### Replacing

A restart skips the invitation, the signatures and the last publication. In a planned move the shares are copied first, and
one slot of a group moves at a time.

Replacing needs a majority of the council, and ten if it has more than ten, because the missing servers might otherwise still be serving reads. It also needs eight signatures.
With fewer up, nobody bids for a slot, and the stand-ins keep [spare copies](../docs/design.md#spare-copies). A revoked councillor
counts toward publishing, but never toward a poll. If too few are left for a poll, the lost servers' keys must
[run again](../docs/keeper.md#when-many-servers-are-lost), if only on empty disks.

### Leaving

A server that is leaving or retired has *left* when it holds no slot, has [freed its shares](../docs/design.md#freeing-a-share-that-has-moved), and no council needs it.
A council can do without it if three more than a poll answer and are staying. Otherwise it stays until a roster has retired it and its councils have handed over.

### The models

| Model | Checks |
|---|---|
| `protocol.py` | No read is stale, through joins, early votes, hand-overs, restarts and old disks |
| `changes.py` | A hand-over or a bid begins only if the servers that run can still read, save and restart afterwards. A test holds the product's rule for hand-overs to this one |
| `roll_calls.py` | A roll call gives up no holder that is only far or as slow as the rest, none while saves go through, and all lost ones that block them |
| `reaches.py` | No disk claims an era of which it has missed a save |
| `takeovers.py`, run by itself | Three lying councillors, of which one may be the stand-in, cannot hide a takeover from a read's poll |
| `rosters.py`, run by itself | No patch, replay or withheld list undoes or holds up a revocation, or brings an old quota back, and servers that come back old catch up |
| `recalls.py` | The product's planner brings an era back exactly when seven councillors know it, and that rule gives liars no slot unless four others do |

### Sources and late devices

K must be sure that each save is known to one of its *sources*, the holders from which it adopts. So it needs four holders that are witnesses or whose disks are known to be current, or seven that still have their disks.
Four are also enough if all the others say that they have lost their disks, or have been revoked.

If the last holders are far or silent, a device's poll goes out together with its request, and costs no further round trip. A device with an old roster or view learns the new one from whichever server it asks.
