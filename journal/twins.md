# A claim that two copies of a device use

## The problem

Release 0.2.0 kept a standing claim in the device folder, and guarded it with the boot id and an inode's times. Two runs of one
container image passed that test. Both signed under one session, so the second found "its" entry among the editors, and confirmed
an append that it had not applied. After a fork, both copies' versions were acknowledged, and the higher id replaced the other in 11 tries
of 24. Nothing on a device can prevent this, since a snapshot copies all of it.

Release 0.3.0 had holders acknowledge only the first twin, waited 3 s for a notice, and then let four holders of the lower twin decide. It had three faults:

- It read a holder's vote from the copies that it had. Seven confirmed the higher twin, one of them lost its disk and was given the lower by
  repair, and with three others away the next save dropped the edit. Nobody had lied.
- One liar made a fourth holder of the lower twin, so a read could go back.
- A holder could not take a lower twin. A lower winner stayed at four to eight shares, and each new reader of either winner waited 3 s.

`test_twins.py` has 18 scripts for these. All fail on 0.3.0.

## What no rule can do

Two copies under one claim are Fast Paxos, which `model/fast_path.py` had already rejected. Let X be confirmed by four honest holders and
three liars, and let Y reach the other three. Both writers die before a notice arrives. The next writer hears X from four and Y from six.
It would hear the same if Y had been confirmed by four honest holders and three liars, one of whom now names X. A quorum of nine would decide,
but the ninth holder is the far one, or away.

## Options

| Option | Heals unaided | Goes back from a save | Displaces a confirmed lower twin | Cost |
|---|---|---|---|---|
| Claim before every save | Yes | Never | Only if copied between the claim and the write | Two rounds for every save, which gives up the main job |
| Unavailable whenever both may be saved | No: two thirds of even races stay so | Never | Never | |
| The higher always wins | Yes | Never | With no liar | |
| Four holders of the lower decide (0.3.0) | Yes | With one liar or lost disk | With one liar | |
| **The higher on four denials, the lower only on seven or on ten answers** | Yes | Not within three liars or lost disks | With one liar and no notice, and it is kept | Nothing on the usual path. A split can be unavailable while a holder is away, until it has healed once |

`python -m model.twins` runs the product's own rules over every set of seven to ten answers. Its test plants nine bugs in them, and the search finds each.

## Denials, not votes

The first plan recorded the twin that a holder had taken from a writer, and let the lower win on four such votes. But a reader counts a share from repair as an
acknowledgement, if that holder knows no twin. Three votes and four such shares would be shown to a reader, and then lose by default.

So a holder records the opposite: the twins that came second. That is a fact which stays true, however the first one came. It is nil for
every ordinary file, so a save writes one more byte. The lower wins on four *denials of the higher*, which includes every vote for it.

- A restart adopts the other twin as a doubt. Without a record, that turned each holder that restarted into one that abstains.
- Repair can reach an emptied disk before its join ends. So a join that follows a lost disk or another holder's tenure clears the records afterwards.
- A new holder at first always abstained. One random schedule in 600 then displaced a confirmed twin with no liar: two of its seven holders were killed, and
  three were stand-ins that gave their slots back. So a slot's next holder now inherits the votes, if the last one answers.
- Holders on 0.3.0 record nothing, but take versions in ascending order, so the order of their copies stands in.

## Recording the outcome

To spare readers the wait, and to survive three absences after an even split, each holder's repair runs the rule and records the result.

- It records the losers, and not the winner. "H has won" would also have ruled out a follower of L that nobody had seen yet.
- It counts only holders that know one of the twins. One that knows neither denies both today, and may acknowledge either tomorrow.
- The outcome raises no floor. A floor would free the loser before it was kept, and would outrank a notice that came late.

## Where the loser is kept

| Place | Against it |
|---|---|
| On the holders, beneath the floor | Nothing would repair it or hand it over, and 0.3.0 servers would drop it |
| Under a name beside the file | A file does not know its directory, and may have none |
| In a directory of the member who saves next | That may be a colleague, who has lost nothing |
| **In a file of its own, listed in the header** | One save has to copy the whole loser, and fails at a full quota |

Its key is derived from the write cap, so a read cap that is given out later does not open it. An honest even split makes a conflict too, since nobody can tell it from a lie.

## Knowing one's own edit

A session's name was drawn once and stored, so copies shared it. Now each attempt draws a tag as it is signed, and the editors list tags.
A writer removes its own earlier tags, so the list is no longer than before, but for the version's own 16 bytes. The same list shows whether a
follower descends from a version, which the number alone cannot.

## Wrong guesses

- Holders first refused every second twin. That broke "every server picks the same winner" for a five to five split, and five copies with three
  holders silent each reached one or two and blocked each other. They now store the higher twin without acknowledging it.
- Giving up one's own unconfirmed attempt looked always safe. But seven may hold it, and a reader may have returned it. It is given up only
  if four hold the other.
- 0.3.0 let anyone pass over a twin with under three shares on four denials, so that racing copies would not block each other with three holders away.
  Two liars could then hide a saved one. Now only a writer that is itself in the race does so.
- A recorded outcome looked final. But readers pass over a version that seven got late, whatever was recorded, and a liar or a lost disk can move that count. When a lie
  ended, reads gave the lower twin, which stayed at five shares because no file had changed to start a repair. Letting the record overrule lateness would show a version that a sleeping rival can
  drop. So a holder that sees four get the winner late keeps its job, and looks again ever less often, down to every 15 minutes. A restart forgets that job.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Choosing the winner

A fork, a restored snapshot or a container's image gives two devices the same standing claim. Both may then sign a version under it.
Those are *twins*. A holder acknowledges only the one that it knew first, so at most one is confirmed. The other copy is overtaken, as by any
rival, and applies its edit on top. Under a standing claim, a notice counts only at holders that have granted no higher claim. Every rival then hears
it from an honest holder, so three liars cannot displace a save that has returned (`model/notices.py`).
Only a call that is under way at the very moment of the copy goes on in both, and may take effect once in each.

Where no notice arrives, because the writer died, votes decide. A holder *denies* a twin that it does not know, or that came second. That vote is on its disk, repair does not change it, and it is handed over
with its slot. A holder that has lost its disk denies neither. Nor does the stand-in for one that is away, which takes its votes up again when it returns. Readers, writers and repair choose by the first row that applies (`protocol/file/twins.py`):

| The answers | The winner |
|---|---|
| A notice names one | That one |
| Four holders have recorded the outcome | That one |
| Seven deny one | The other |
| The notice is not yet 3 s overdue | Wait |
| Four had another twin before the lower | The higher |
| All ten have answered, and four deny the higher | The lower |
| All ten have answered, and no stand-in lacks a vote | The higher |
| Anything else | Wait for more holders, or for those that are away. The file is unavailable meanwhile |

Within seconds, repair records the outcome on each holder and gives it a share of the winner, even beneath a higher twin. From then on
any seven give the winner with no wait. If four got the winner [late](../docs/design.md#only-a-version-that-stays), readers may yet pass it over, so repair keeps checking.
They may also pass over all the twins. So the saved version gets its ten shares too, even beneath twins that are under eight numbers above it.

Without a notice, one liar can make a twin displace one that seven acknowledged. So can the loss of four disks before the outcome is recorded.
`model/fast_path.py` shows answers that fit a save of either, and up to release 0.4.0 a save returned without its notice. So the next writer first copies each loser that may have been saved to a file of
its own, a *conflict*, and lists it in the header. If its shares may be on holders that are away, the save fails as unavailable. `get` and `stat` then say so, and [`tenfold conflicts`](../docs/cli.md#files) prints its cap. It counts against that writer's quota
until it is cleared, or its file is deleted, and outlasts `unshare` and saves by renaming. A save is refused if the quota has no room for the copy, though a directory's gets the overdraft. A directory's conflict can be listed, and keeps the new files that only it names until it is cleared.

## A winner that only four holders had

A recorded run lost a confirmed version from history. Two copies had raced with three holders down, four to three, and the writer of the higher twin gave way to the lower. Seven answers cannot judge that race,
so the three holders of the higher twin refused the lower as stale, repair gave it up, and they confirmed its successor without it. It then had four shares until the others returned, and three lost disks ended it.

Refusing the successor would have blocked the file until all ten were back. Instead a holder now takes a lower twin once it holds a later claim, which bars it from acknowledging either, and repair fetches the twin that a waiting write names as its parent.
