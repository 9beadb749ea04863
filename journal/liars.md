# What one liar could still do

## The problem

The quorums were designed for three liars, and the simulator's liars replay, deny, pretend, stall and garble. Reading every
handler against [the threat model](../docs/threat-model.md) found no fault in the cryptography. The faults were all where
something had been believed because it was cheap to check. Each was first shown by a script, now in
`tests/simulation/test_{false_lists,meddling_servers,greedy_members}.py`.

| One server or member could | Because | Now |
|---|---|---|
| Hide every file from a joiner | A listing that added up to the digest spoke for all sources. Fingerprints cover neither index nor signature, and sums can be made to add up | Four sources must agree |
| Bar all joins to a group | A source that needed more than 64 pages was dropped, and a state could outgrow a frame | The range is split; a state has a limit in bytes |
| Make a refused truncation or deletion happen | It needs no data, so one server could offer three shares | Three shares count only on three servers |
| Stop every save | The nearest server handed the writer its own claim back as a rival's | Only a higher signed number cuts a round short |
| Fill a disk | Parts and pins were charged to nobody | Both have a limit for each sender |

## Who may sign a warrant

Any four keys in the roster could sign for any group, so one volunteer with four servers could take the whole grid.
A device meets a view without its history, which rules out a chain of councils signing for each other. Allowing only the
present council would void old warrants whenever the grid grew. Working out past councils from the order of admission fails
when a capacity changes. So the cooperative, which has every roster, records one number for each server: how far its
councils have ever reached.

## Ending a key's power

At first a key that was once entitled stayed so, even when revoked. Keys outlive their servers on discarded disks, and any
member can hand a view to a server, so over the years four would have been found.

| Option | Verdict |
|---|---|
| Void the warrants of revoked keys, and have survivors sign again | Not built. A change that fewer than four still hold could be neither signed again nor forgotten, so those servers would never count again |
| Believe such a warrant only from a councillor's own mouth | Not built. One liar would be enough |
| Have the cooperative sign the views when it revokes | It is offline, and does not know them |
| Rank by generation, and let a key sign only for those before it left | Chosen |

Generations take nothing back, so views still only rise and merge in any order. A group that cannot renew is as it was, and a
server that was fooled while it was cut off is overruled by the first true view. A generation is the high bits of a tenure's
number, so renewal is the join that a contested holder already made. It costs ten joins for each group of the server that left.
With 14 servers on two cores, a group had renewed 3.5 s after a revocation, and the slowest of 669 saves meanwhile took 0.33 s.
Renewal has since been [paced](checking.md#a-storm-of-polls), and takes 10 to 20 s.

Three things were not obvious. A checker must refuse generations above its own roster, or old keys could sign for the far future
at someone who has not heard. And outranking does not help a device that reaches only four replaced holders: old keys could
name those four as the council, which made their stale answer a complete poll. So such a council is not polled alone.

The third came with eras. A view's era was the highest in any slot, so one absent holder's slot, still in the old generation, let old
keys put every file of the group out of reach. Only the holders' newest generation now has a say, and a bid that opens an era is
made again if it is behind.

A server that growth has pushed off a council keeps its power until it leaves. Ending that sooner would take a history of
reaches in the roster, and a renewal at every admission.

## A wrong first fix

To keep a state within a frame I first forgot the middle of any run of more than 128 unconfirmed versions. The history
checker reported it at once as early pruning, and rightly: one of them may be saved without the server knowing. A server now
refuses a version only where its reports would soon not fit, which left the file unreadable as well.
