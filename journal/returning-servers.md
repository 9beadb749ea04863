# Returning servers and their slots

## The problem

Release 0.2.0 gave a vacant slot to any preferred server that had just returned, whatever share it had. With repair slowed to
a share in 200 s, three holders after three going off for 12 s left nine of ten in another slot. The simulator had missed it, since its
files were a few chunks and repair ended within a round trip. A script showed three separate faults.

| Seen | Cause |
|---|---|
| Returning servers fetch a whole share | The plan filled vacancies with the best-ranked free server |
| Fewer disks hold different shares | A server freed its share once the slot's holder had it, though that holder was also the only one with another |
| The file cannot be read with every server up | Ten servers had each chunk, but under three older versions. Only repair looked under other versions |

## Slots

| Option | Verdict |
|---|---|
| Never invite a server that has another share | On 12 servers with four away, saves would stop although two returned servers stand idle |
| Go by the slot that the server's disk remembers | An emptied or new server takes the slot of one that is away, which then fetches everything |
| A home slot that councillors remember (chosen) | One more field in a stored view. A returning server displaces its own stand-in, which moves on to the vacancy |

That makes more moves where a partial cut passes slots to and fro: 42 in 40 s in one test, whose limit is 40. The wait between two moves
of one slot now doubles from 3 to 12 s. At first each witness counted only its own invitations, which barely helped, since different
witnesses invite. They now count the moves that they see in the view.

## Freeing

Some changes of slot cannot be avoided, so freeing has to be safe by itself. What must not fall is, for each chunk, the largest matching
between servers and share numbers.

| Rule | Verdict |
|---|---|
| Free only once this server has its own share | My first guess, and wrong. A has shares 0 and 3, D has 3 and 6, G has 6. D frees 3, and three disks with three shares become two |
| Free only if the holder has no other share | Safe, but two servers that have swapped slots would wait for each other for ever |
| Follow the holder's other shares to their holders, until the set is closed (chosen) | Those holders match among themselves, so the copy is in no largest matching that needs it |

The history checker now computes the matching at every freeing, from all servers' states.

## Reading

| Option | Verdict |
|---|---|
| Returning servers join first and copy afterwards | Not built. The stand-ins' changes would then be under old versions instead |
| Former holders keep merging their copies into each new version | Not built. They would have to hear of every save, and a reader could still come first |
| The reader compares trees and takes a chunk under any version (chosen) | Runs only after an ordinary fetch has failed, so it costs a healthy read nothing |

## A refused edit

Repair took a version that it had a doubt about as one that it had accepted, and a reader trusted one server's three shares if four
witnesses knew the version. But a stand-in learns its doubts from the liar itself. Both exceptions are gone. The price is that a save
without a notice, whose last three shares are on two servers, needs `--salvage`.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Invitations

Fellow holders exchange heartbeats, and count a server as away about 7 s after it fell silent. One that can call out but cannot be called is away too.
The witnesses then take turns to invite councillors to stand in, so that one's false invitations do not keep out another's. The nearest go first, but where disks are nearly full, those with most room.
One that has not bid within 10 s, or has given up a planned move, goes behind the others.
A stand-in votes within seconds, and [copies the shares later](../docs/design.md#when-holders-are-replaced).

A server also asks to be replaced while its port is closed and it has no [introducer](../docs/design.md#closed-servers), or once chunks that it had mended have rotted again in three files.

### Silence

A device whose save is held up by silent holders sounds an *alarm* at one that answers. That holder, and then each councillor, *calls the roll*: it asks
the whole council at once. A server is silent once it has had 0.5 s, and half as long again as the others took or it usually takes. Silent holders are
given up only if no save can succeed without them, and each of the eight signers checks that for itself (`roll_call.py`).

Slowness is not taken for failure (`silence.py`). A server counts silence in its own timer's ticks, and not while the other is answering earlier requests.
Every wait for an answer grows by twice the median delay of its fellows' answers. While that delay is over 0.25 s the server is *late*. For up to a minute it then fills only
slots that a save needs, and repair all but stops while members are about. Polls and
heartbeats do not wait for saves to reach the disk. A disk that stalls for a few seconds therefore starts no replacement,
but a server whose disk has hung for 10 s stops answering. One that cannot catch up, because four fellows that call it have not replied to it for 15 s, refuses their heartbeats and is replaced.
Moves that can wait come a second apart. A slot that has changed
hands is left alone for 3 s, or for up to 12 s if that keeps happening.

### Home slots

A slot is a share number, so a server that got another slot would have to fetch every share anew. Each preferred server
therefore has a *home* slot, which the council remembers, and comes back to that one even with an empty disk. It then
fetches only what it lacks. Suppose that A returns while C is away, and no stand-in is free. A takes its own slot from its
stand-in at once, and the stand-in takes C's. Only where that frees nobody does a returning server take another's slot.

### When stand-ins copy

A group with two holders away needs seven of its other eight for every save, so any slow line delays it. Replacing a holder's
vote is cheap: a stand-in adopts about 700 bytes for each file, and can then acknowledge changes without the rest of the share.
Replacing its shares takes two days of a volunteer's line, which is wasted if the server was only switched off for the night.

Only a server that took its slot from an absent holder waits, and only if a server that the roster prefers has had that slot. A holder that is back on an empty disk copies at once.
A waiting stand-in does fetch a file for which someone runs `tenfold repair`, and after those two minutes one that has fewer than seven shares. It counts the
18 hours by the time of day, so its own restarts do not put the copying off. `check` shows fewer than ten shares meanwhile.

When the absent server returns, it takes its slots back. It copies what changed from its stand-ins, which had that from the writers, for a third
of the bytes that rebuilding it would take. So if a server is gone for good, revoke it:
that saves the wait, and evens out the disks.
