# A claim that two copies of a device use

## The problem

Release 0.2.0 kept a standing claim in the device folder, and guarded it with the boot id and an inode's times. Two runs of one
container image passed that test. Both signed under one session, so the second found "its" entry among the editors, and confirmed
an append that it had not applied. After a fork, both copies' versions were acknowledged, and the higher id replaced the other in 11 tries
of 24. Holders refused a second version of one number only for small writes after a pause.

Nothing on a device can prevent this, since a snapshot copies all of it.

## What no rule can do

Two copies under one claim are Fast Paxos, which `model/fast_path.py` had already rejected. Let X be confirmed by four honest holders and
three liars, and let Y reach the other three. Both writers die before a notice arrives. The next writer hears X from four and Y from six.
It would hear the same if Y had been confirmed by four honest holders and three liars, one of whom now names X. One liar is enough
when two holders are silent. A quorum of nine would decide, but the ninth holder is the far one, or away.

## Options

| Option | Safe | Cost |
|---|---|---|
| Claim before every save | Always, but for a copy made between the claim and the write | Two rounds for every save, which gives up the main job |
| When the answers fit either twin, report the file unavailable | Always | Two honest copies that split five to five and die leave the file stuck for good, against promises 2 and 4. Three live copies block each other while one holder is away |
| Let four holders decide at once | Among honest holders | One liar drops a confirmed edit in an ordinary race, since the loser's claim arrives before the winner's notice |
| **Wait for the notice, and then let four decide** | Unless a copy, a liar and a notice that no holder has for 3 s come together | Nothing on the usual path |

`python -m model.twins` tries every set of seven to ten answers, with three liars, and finds a fault without each of six rules.

## Knowing one's own edit

A session's name was drawn once and stored, so copies shared it. Now each attempt draws a tag as it is signed, and the editors list tags.
A writer removes its own earlier tags, so the list is no longer than before, but for the version's own 16 bytes. That also removed
`note_descendant`: a follower simply keeps the tags of the batches ahead of it. The same list shows whether a follower descends
from a version, which the number alone cannot.

## Wrong guesses

- Holders first refused every second twin. That broke "every server picks the same winner" for a five to five split, and five copies with three
  holders silent each reached one or two and blocked each other. They now store the higher twin without acknowledging it.
- Giving up one's own unconfirmed attempt looked always safe. But seven may hold it, and a reader may have returned it. It is given up only
  if four hold the other.
