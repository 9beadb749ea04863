# What a holder keeps, and what a file contained

## The problem

Independent testers of 0.8.0 found eight ways in which a time gave the wrong version, or none. Four holders that were off overnight were enough, and in a storm that is one group in twenty. No test had noticed, since none on real processes spanned a midnight.

All had one root. A copy's span of midnights said both "I must keep this" and "the file contained this". The first must err on the large side, and the second must be exact.
A holder listed whatever lay on its disk, even a refused save or a version whose end it had slept through. Everybody counted four votes for it, and none against. Near midnight, a day that was signed too early or by any clock decided.

## The rules

| Rule | Place | Cost |
|---|---|---|
| A device signs only its holders' day, as of the commit | `peers/days.py`, `peers/asking_the_time.py`, `client/write/multipart.py` | A process's first save takes three round trips in place of two, if it makes a file or has a stored claim. An upload across midnight claims again, and sends no data twice |
| A copy that came beneath a higher claim has no day until it is shown to stay | Rule 7 of `holding.py` | One reserved value of a copy's day. 0.8.0 reads it as a day that is far ahead |
| Votes against count: a version ends at the midnight at which seven had one later version, and four had only later ones | `testimony.py` | A disputed file asks all holders and former holders |
| A version is certain only as far as four saw it. An end that they did not see is a gap from its own time | `client/history/listing.py` | After a theft that names no parent, only midnights and the version's own time are exact. Other times give an error that names the last midnight |
| A lookup by time follows pointers to the end | `Past.at` | None seen |

A thief cannot use the second rule, since four honest holders have dated any version that they acknowledged. Nor the third, since four of the seven are honest and had no thief's version by then.

## The models

`model/holding.py` has a second kind of schedule, with races against claims and outages of up to four honest holders, beside the thief and three liars. `model/midnights.py` has ten honest holders, of which up to six go away, and demands that each midnight gives exactly the last save before it.

| Model | Schedules that pass | Fails without |
|---|---|---|
| Holds, with and without claims and outages | 60 of each | Keeping an acknowledged copy's day (first schedule), asking about a copy that is dated late (second), waiting for the later version to be whole (fourth) |
| Midnights | 100 | Each of its three rules, in the first schedule |

They faulted the first draft of the rules twice.

- A copy counted once nothing was left beneath it. That was meant for a version that seven acknowledge after its writer has died. But a stand-in has nothing beneath anything, so four of them dated a refused save. The holder's *finding* that the version stays now takes that place.
- A holder that heard only the next day that a raced save had won dated it that day, and never asked the others. After four disks were replaced, three liars could hide the hold. It now counts as a late copy.

## What failed

| Trial | Result |
|---|---|
| Four in place of seven, for the later version | The model loses a hold in its sixth schedule |
| Seven had a later version, without the four that had only later ones | By reading: a refused save that 0.8.0 dated on all ten, or a twin, would erase the true version |
| Freeing an outlived copy before the later version is whole there | Lost in the fourth schedule |
| Certainty up to the last midnight that four list | A wrong version with exit 0. Late holders list midnights that they never saw |
| Leaving the next version at its signed time after an unseen end | A thief's undated deletion made an earlier time say "deleted" |
| Doubts in place of the rule about claims | Midnight gave an error, but `history` and `--partial` still offered the refused save. The doubt stays for what 0.8.0 has held, for twins, and for a race that four to six took in time |
| Counting a copy only from its notice | By reading: a version that readers were given after its writer died would not be held |
| Refusing a day that is 20 minutes out | By reading: it misses a wrong clock's saves within that time of midnight |
| One pass over all lists for each version | Three liars can list 12,288 versions, which makes 150 million steps. Sorted tables answer in logarithmic time |
| Going by the highest number that any server gives a version | One liar could keep erased text held. The number that four agree on now counts |
| Measuring the holders' lead against the monotonic clock alone | Not built. A virtual machine that is paused or restored would sign a stale day. The device asks again when the two clocks part |

## What is left

- A version that was replaced on its own day can still be adopted if fewer than seven who had the next one answer at that moment. It then stays held for eight days, since those who adopted it no longer deny it. Midnight still gives the right version. Only the model shows this. In the simulator the stand-ins' later answers freed it again.
- If three liars and four that have since gone away were all that took a save, its midnight gives the version before. A doubt whenever four witnesses are silent would end that, but would refuse many midnights in a storm, since former stand-ins count too. It would first take a statement by every former holder that it owes a group nothing. That was designed and not built.
- An upload is dated from its beginning, by up to five minutes. Signing again before each commit would read the source twice, and the holders' date cannot be told from a slow clock's.
- A device of 0.8.0 with a wrong clock still moves midnight by up to an hour, and servers of 0.8.0 still adopt outlived versions until they are upgraded.
- The extra round trip is needed only within an hour of midnight by the true time. A device could skip it if it had stored a recent lead. That is left for work on speed.
