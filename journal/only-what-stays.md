# A read shows only what stays, as far as seven holders can decide

## The problem

A writer can die before its notice. Release 0.7.0 then showed the edit in four cases where it could still be dropped. Each had an expected failure.

| Case | It took |
|---|---|
| Four to six holders answered, and all had the edit | No liar: a twin on the other holders, one lost disk, or a second reader who heard the others |
| Four said that they had it before a rival's claim, and the read had waited 3 s | One liar among the four, with all ten up |
| A copied device heard seven, gave the edit up for a twin, and slept | No liar, with all ten up for the reader |
| A writer gave up its own refused edit on five denials | Two liars, and three holders that the writer could not hear |

The rule that we wanted was short: show a version only on a notice, on seven acknowledgements, or on four holders' record of those. It had one condition. With seven honest holders up, a cut-off save must be decided within seconds, with no writer.

## Both cannot hold

Seven holders answer, and three are silent. One shows version 2, and six show only version 1.

- In one history all seven are honest, and the writer died after its first message. Version 2 has one share, so to decide is to return version 1.
- In the other, version 2 is on that holder, on the silent three, and on three of the six, which lie. Those seven have acknowledged it, and an earlier read has shown it. To return version 1 takes that back.

The liars do in the second history just what their honest counterparts do in the first, in every further round too. So no exchange among the seven, however long, tells the two apart. The proof rests on two promises: seven
acknowledgements are a save, and three holders may lie. Showing only what has a notice would not help, since the second history would still be an old read.

`python -m model.deciding` tries every world for every set of answers. It lists how many holders knew the version in time wherever neither showing it nor passing it over is safe:

| Answers | No liar | One | Two | Three | With three, whatever holders do next |
|---|---|---|---|---|---|
| 7 | none | 3, 4 | 2 to 5 | 1 to 6 | 1, 2 |
| 8 | none | 4 | 3 to 5 | 2 to 6 | 2 |
| 9 | none | none | 4, 5 | 3 to 6 | none |
| 10 | none | none | 5 | 4 to 6 | none |

`tests/protocol/test_deciding_model.py` checks the rows for three liars, and that readers pass a version over exactly where the model allows it. The model leaves out twins, for which
[one liar already defeats seven acknowledgements](twins.md).

The last row matters too. Under the short rule, ten honest holders could never decide a save that four to six had in time, and readers without the write cap would wait for a person. Only a further round among the holders ends that.

## Options

| Option | Result |
|---|---|
| The short rule ([the patch](patches/reads-show-only-saved.patch)) | It is 58 lines shorter, and all six expected failures pass. But 25 of 185 nearby cases failed in its trial, 16 of them with "unavailable", and it breaks the promise that dead writers leave nothing that needs a person |
| **Fewer than seven answers show no unconfirmed edit** | Chosen. It ends the first case by itself. Four cases in two tests demanded the old answer |
| **A writer passes its own edit over only on seven denials** | Chosen. It ends the fourth case by itself. Three tests demanded the old answer |
| **Beneath a rival's claim, show an edit only behind seven fences** | Chosen. By itself it ends the second and third cases, unless three holders lie or put up no fence. It leaves nothing undecided that seven honest holders decided before |
| Always eight fences | Argued. It would delete the record of who is unsure. But seven holders could not decide, and one liar with two unfenced holders would still be enough |
| Always ten fences, and writers wait while four fences stand against three copies | Argued. It survives three liars, but one absent holder hides the file from read caps |
| Holders agree in two rounds: each locks the version once it has seen seven fences, and readers need seven locks | Argued, and not built. It is Byzantine agreement among ten, and should decide every set with three shares. Writers would have to wait at any one lock, stand-ins would inherit locks, and reading from four would take a third round. It would not help with twins, or with the proof's case |

So fences stay, and are used more. A fence now lets through a write that is built on its version, so a slow rival that has seen the edit need not claim again. Holders ask each other 1 s after the last change beneath a claim, where they waited 10 s.

## What it costs

- If four servers of ten fail during a save, that file is unavailable until a seventh is back. It is then readable within 5 s in the simulator. A save that has returned reads from any four, as before.
- An edit that two holders took and the others refused, for lack of room or at a fence, blocks its file while fewer than seven can deny it. That is the proof's case, and its writer used to guess.
- Where four to six had the edit in time, a read in the simulator waits 3.5 to 6 s for the fences. It used to wait 3 s.

## Three holders that take the rival's write

Seven fences leave three holders, and three shares make a base. So the edit was still dropped if three lied or had missed the fence, and the rival had missed the edit through a lie or a copied device. With a copied device that took no liar.
It happened in three ways, and each has its own rule and test now.

| How the rival's write won | Rule |
|---|---|
| A writer heard its three holders and four fences, and could not rule out a save | It waits while the fences and the silent holders could make seven |
| Repair spread it from three shares to the fenced holders | A fenced holder takes it only once four have it |
| A later claim had built on it before the fences were up, and they did not reach that far | A holder reports how far its fence reaches. It counts only if that covers the highest claim, and is raised otherwise |

The cost is a file that stays unavailable, to writers too, while exactly three holders have the rival's write, all others in reach have fenced, and one is away.

`python -m model.fencing` tries every world. The old rule drops the edit at three faults, and the new one at four. With four, six fences and four holders of the rival's write come from a world in which the edit was shown,
and from one in which the rival's was saved. So no rule with one round does better, and the choice goes to the save.

| Options for the fourth fault, none of them built | Why not |
|---|---|
| Build on the rival's write only if seven have no fence | It is safe with any three liars. But ten honest holders can split five to five, and the file is then unavailable for good |
| A second round: a holder locks the edit once it has seen seven fences, readers need seven locks, and four locks rule the rival out | Modelled in `model/locking.py`. It is safe in every world, but only if repair never takes the rival's version past a fence: otherwise 14 worlds drop a shown version. A race that leaves four to six fences then hides the file from read caps, with all ten up and honest. And the next save needs that very repair, since fenced holders lack its base. Letting it through under a later claim is a change of view |
| The same with a change of view | That is Byzantine agreement in full, with a leader among the holders. It should work, and is far larger than the rules that it would replace |
| Show only what has a notice, and pass the notice on | It needs no fences at all, now that a save returns only with seven notices. But a cut-off save would stay hidden, and appear days later with somebody else's |

## Locks, and a change of view for one case

That left an edit dropped if four holders took the rival's write, of which one had lied about its fence or lost it with its disk. The last needed no liar. Nothing proved it impossible, so the second round was built after all.
Its two objections had the same cause: a fenced holder's copy of the rival's write counts as an acknowledgement. Each is met without a leader.

| Objection | Answer |
|---|---|
| The next save needs repair to take the rival's write past the fences | That save has claimed a higher number, so the copy is late and acknowledges nothing. Repair may then cross |
| Ten honest holders can split five to five | A holder that has heard of the rival's write is never the first to lock. So once all ten have heard of it and none has locked, none ever will, and the fences move to the rival |

`python -m model.locking` tries every order of steps with up to three liars, and finds a failure for each of five weakened rules. Nine answers are too few to move a fence: the tenth may hold a lock, which three liars make four.

Locks made three rules needless: the eighth fence, the count of who is sure, and the test of whether every rival must have chosen the same twin. They also ended four stalls that had expected failures, among them
"seven holders can neither decide it nor fence it". In the simulator a read waits under 4 s for the locks, as it did for the fences, because holders now ask again a quarter of a second after fencing.

The cost is one new stall. If the rival's write wins the race at four to six holders, its writer dies too, and a holder is away, read caps get "unavailable" until that holder is back or replaced, or somebody saves.
While a grid is upgraded, an edit beneath a rival's claim needs seven upgraded holders.

Three first attempts failed. Fences that never move down left honest holders on a twin that had lost (seed 1651 of `model/triplets.py`). A holder that judged descent by its own headers took a grandchild for a rival, and never locked.
And with only the regular tick, seven locks took over 6 s.

**During an upgrade.** A device of release 0.7.0 heeds no lock. On real servers, three sure and four unsure holders locked a version, a read showed it, and the rival's write reached the other three. Such a device heard those and four more, and saved on the rival. A device of 0.8.0 kept the version. So until `protocol-6` is on, the first lock also needs what 0.7.0 needed: eight fences, or four sure holders and no twin. `model/locking.py` finds no drop by such a device without a liar, and one with a single liar, as in 0.7.0. Ten honest holders stay undecided only if exactly three have the rival's write.

## What is left

With no rival, an edit that only four hold and three more have heard of is still shown after 3 s, or three full disks would hide it. Liars among the four can take that back.
No round among the holders helps, since three liars among four leave one share. Asking for seven shares is a change of one word, and we tried it: files whose edits had failed on four full disks became unreadable with nobody lying,
and so did a large edit until five returning holders had fetched it. That was 8 of 176 nearby tests.

## Wrong guesses

- **That the short rule makes fences needless.** They are the only way in which holders can decide without a key.
- **That seven holders could fence as they were.** A holder that fenced without having seen the claim became unsure, so four that had been in time no longer counted, and seven never decided. It now records the claim as if it had granted it.
- **That the search of three twins still tested their rules.** Fences hid three of its four planted bugs. Its reader now assumes the worst: seven have just fenced, and the other three have not.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Unconfirmed versions

The writer may die first, while a rival that has claimed a higher number sleeps and later saves without it. So each holder records
which versions it knew *in time*, before it granted a higher claim. Any other version is *late* there, and was never acknowledged. A reader counts a doubt
in the same way, if no holder of that slot has had a share of it.

| Holders | The read | Why |
|---|---|---|
| Four have a share, seven know it and no twin before it, and none holds a rival's claim | Returns it after 3 s, unless a save has ended meanwhile | No rival can get seven denials, no twin can win, and every stand-in will adopt it |
| The same, but a rival has claimed | Returns it once seven have fenced and then locked it | One of the four may lie, so their word alone is not enough. A holder that is new in its slot or has lost its disk is *unsure*, and is not one of them |
| The same, but some of the seven got a twin first, and have judged this one the winner | The same | The rival may have chosen another twin before the verdict |
| Four have found that it stays | Returns it | See below |
| Seven lack it or got it late | Returns the one before | It was not saved, even if three of the seven lie. The next save may still build on it |
| None of these | Asks again, and at its timeout says "unavailable" | Repair or the missing holders decide |

Holders need no key to settle it. Repair tells all ten of a version that four hold, even before they have its share, and [judges twins](../docs/design.md#copies-of-a-device).
When a notice is 10 s overdue, 3 s with twins, or about 1 s beneath a rival's claim, each holder asks the others, and records that the version stays, or that seven got it late. From then on, a read needs no more
holders than it does for a saved version. If a file loses four holders before that, a read waits up to three timeouts for their stand-ins. On a grid of ten it is unavailable until a seventh holder
is back. Fewer than seven answers never show an unconfirmed version: the other holders may have a twin of it, or may never hear of it. A save that has returned has its notice on seven, and reads from any four.

Where a fence is needed, each holder first *fences* the version: under the claims that it has seen so far, it takes only writes that are built on it. Each that sees seven fences then *locks* it. That takes up to about 4 s.
A slot's next holder inherits the fence (`protocol/file/fences.py`).
If readers have passed over a version that seven got late, and are stuck at one beneath it, the holders fence the upper one. They then no longer call it late, and it is returned.
If four holders already have a rival's version that leaves it out, readers pass it over instead: that rival's claim had its seven denials.

Several failed saves can still leave nothing to show, as when readers pass a version over, and the unfinished one beneath it is known to four holders but held by fewer. Any save ends that.
So a reader with the write cap that has heard seven holders saves an empty change at its timeout, for which it allows one timeout more, and reads again. A reader with the read cap is told "unavailable", and `check`, `repair` and `status` exit with 3.

Some holders can still take the sleeping rival's write. Four locks pass it over, and nobody builds on it unless seven holders have none. A slot's next holder inherits a lock that fewer than seven deny, as an *unsure* one, which counts for neither.
An edit that only four have a share of can be dropped if some of them lie. Asking for more would leave such files unreadable while any holder is away, as `python -m model.deciding` shows.

### Overdue notices

An older version is freed once a newer one is shown to be saved, and this server has every chunk of that one which it had of the
older. The writer's notice shows that, and holders pass it on. If it is 10 s overdue, as when the writer died or all ten lost power,
each holder asks the others, and seven acknowledgements do as well (`server/repair/overdue.py`). It also records whether the version [stays](../docs/design.md#only-a-version-that-stays).
While that is open it asks again, at growing gaps of up to an hour, or every 10 s if readers cannot be given any version.

### A version that is replaced during a read

Servers keep a superseded version for a few seconds, and longer reads pin theirs. If the version is lost all the same,
`read` starts again, and `stream` moves to the newer version if what it has handed out is unchanged there.
