# Checking the promises: the checker, the simulator, and what they found

The promises fail only in orders of events that nobody thinks of, so they need a judge that is independent of the
code and a source of many such orders. `docs/testing.md` says how to use both.

## The checker

An ordinary linearizability check does not fit, because a read may show an edit that later fails. Three ways were
considered, and only the last was built:

- Decode every version from the servers' shares and follow the parent ids. Exact, but it trusts the product's own
  headers and cannot run on real processes.
- Use appends of unique records only. Simple, but it leaves writes, truncates and replaces unchecked.
- Treat the versions that confirmed edits name as checkpoints, and search for an order of edits between them that
  gives the sizes and bytes that callers saw. This needs nothing but what callers were told.

The first search kept every order. One schedule in 10,000 had so many edits in flight that it passed 200,000 states.
The search now first allows only one, then two, three and four edits that a checkpoint does not itself confirm.
Finding an order is proof enough, and only the unlimited search may refuse a history.

Volleys of edits with unknown outcomes overflowed it again, three times in 100,000. So the simulator now passes on the
sizes of all stored versions, and one more attempt lets the editing session change only at such a size. Those three
then took 0.02 to 1.2 s, where the unlimited search had given up after 13 to 62 s. Wrong sizes cannot change a verdict.

Three rules have changed since the checker was written.

| Seed | What it reported | Why the rule was wrong, and the rule now |
|---|---|---|
| 1197829 on cb725fa | Wrong data | A read began at 0.06 s, when only version 1 was saved, and waited for paused servers. A rival's save was confirmed at 0.501. At 0.502 the creator tried an edit as version 2, under its standing claim, and three servers that had missed the rival took it. The read returned exactly those bytes: newer than all that was saved when it began, as promise 3 asks. The checker put the rival's edit first. Now a read, and only a read, may show an edit without others' confirmed ones if it comes straight after its own session's. |
| 5015092 on 1a820d1 | Too many orders | Versions that a watch gave were judged as reads. They are now checkpoints, which is stricter: nothing had checked that later versions descend from them. |
| 5046865 on 1a820d1 | Failed although seven servers were well | A snapshot took an interrupted write on three servers, one of them a liar. `read` moves to another version, but a snapshot cannot. It is excused only if fewer than three well servers ever had its version. |

The first and the present search judged the same 200 histories of each of eight planted bugs, and objected to as
many: 37, 56, 30, 49, 9, 3, 2 and 1.

## Planted bugs

Each is patched in from the tests (`tests/simulation/planted.py`). The counts are schedules with a violation, out of
seeds 0 to 199, and out of 50 seeds with only one kind of fault. CI demands that each is caught by a named check, and
that the same seed passes without it. The rules of membership have more, in `test_membership_schedules.py`.

| Bug | Mixed | With one fault | Caught by |
|---|---|---|---|
| A quorum of six | 47 | | confirmed by too few; called saved too early |
| A read from three | 2 | 20, a missed save | stale read |
| A read that settles for the first four | 2 | 24, liars first | stale read |
| Acknowledge before fsync | 70 | | acknowledged but lost; wrong data |
| Prune early | 200 | | pruned early |
| Accept an older version | 63 | | sequence lowered |
| Acknowledge when overtaken | 44 | | edit not applied exactly once; wrong data |
| A retry applies the edit again | 62 | | edit not applied exactly once; wrong data |
| Report an unknown outcome as failed | 30 | | wrong data; edit not applied exactly once |
| Ignore `if_version` | 49 | | edit not applied exactly once |
| Store without validating | 4 | 24, spoilt writes | invalid share stored |
| Serve without validating | 0 | 5, rot | invalid share served |
| Read without validating | 4 | 17, liars first | unexpected error (the cipher refuses the chunk) |
| Vote without catching up | 2 | 11, a missed save | stale read |
| Count servers that are not witnesses | 0 | 13, a missed save | stale read |
| Trust holders that have been replaced | 2 | 14, replaced holders | stale read |
| No repair | 156 | | shares are not restored |

Planting was the most useful step, because it showed that the first schedules were too weak. With independent random
faults, voting without catching up, counting non-witnesses and trusting replaced holders each passed 400 schedules.
A stale read needs three servers to miss a save, a fourth to forget it and a reader to meet exactly those, all before
repair heals it in a fraction of a second. So schedules now include *plots*, which line such faults up and leave the
details to chance. Even so, these bugs show in about 1% of schedules or fewer: a short run says little about them.

## Bugs found in the product

Each has a script that fails without its fix.

| Found by | What went wrong | Cause |
|---|---|---|
| Script | An append was applied twice. | Liars stored it but said that they had refused, so the writer forgot the attempt. |
| Script | A distant device never saved beside two busy ones (with seven it did). | Its claims' lead came from round trips that claims never measure. It now saves in 2 to 4 round trips. |
| 1 in 1,500 | A watch never saw a saved deletion. | The notice was lost, and a later unused claim hid that the version was settled. |
| 1 in 400 | A file stayed unreadable for good. | After a power cut all holders doubted an unsaved version. With three disks empty, seven could never deny it. |
| 2 seeds | The same, with three holders revoked. | The first fix counted empty disks only. |
| 1 in 40,000 | The same, with the unsaved version's third share rotten. | It still counted as recoverable. |
| 1 in 5,000 | `KeyError` in a device's connection. | A view named one server for two slots, and it answered twice. |
| 1 in 1,000 mild ones | Five seconds of a full disk put a repair off for 15 minutes. | Quick retries for a waiting save counted toward the back-off. |
| 3 in 10,000 | A server never caught up. | It kept trying to refill a rotten version that the others had dropped. |
| 1 in 10,000 | A saved version stayed at nine shares. | Repair kept trying a newer, unsaved version whose shares had rotted. |
| 1 in 100,000 | A snapshot's read failed with seven servers well. | It searched for sources only once, and one of them died afterwards. |
| 1 in 10,000 | A server stayed one version behind. | Its pull ended below the floor, which changes no digest, so nobody asked again. |
| 1068315, 1068731, 3008203 | A file stayed unreadable. 1169182 did too, and was not examined. | An inherited doubt: see [lost disks](lost-disks.md). |
| 1014427 | Ten servers held nine distinct shares for good. | A stand-in fetched for one slot and got another. Digests ignore share numbers, and the mark that makes up for that was set on changes of membership, which missed an urgent invitation. It is now set where a share is stored. |
| 1177541 | A saved version stayed at seven shares. | Three unsaved versions above it had a rotten share. Repair fell back by one only. |
| 1154554 | Nine shares. | A holder of such a version saw nothing to do for the one below. |
| Reading 1177541 | A read failed with seven servers well. | It remembered only the last version that had let it down, and chose two in turn. |
| 5004607, 5041650 | An interrupted write stayed at three shares. | The other disks were full at the first look, and repair took that for an answer. |
| 5321075 | Nine shares. | News came during the fetch of a version that was already there as a spare, which changes no digest. |
| 5138902 | No append was ever saved again. | The writer kept building on an unsaved version with a rotten chunk that it never touched, and that seven servers could never fetch. |
| 5647690 | A traceback while comparing views. | The disk's reserve was gone too. Reading on showed that a new roster was then left half applied. |
| 5789105 | A version was called saved with six distinct shares. No answer was wrong. | A claimant counted a witness whose only copy of it was a spare of another holder's share. |
| Script | A watch missed a confirmed save until the next one. | Its writer died before the notice, and the next claimant died too. See below. |
| Script | A writer that had been idle for minutes got an unknown outcome. | See below. |

No random schedule produced a wrong answer from the unmodified product (the one report was the checker's fault). All that they found was a loss of
availability or of shares, so the calm phase found more than the history checker did. Most came from two rare things
at once, usually rot and something else. Lowering the store's and the client's limits found nothing of its own.

### Making repair converge

Most lost shares had one shape: a difference between digests is listed once, and the job that it started ended too soon.
Listing every standing difference again after 10 s, 20 s and so on would hide all such faults. It was not built, because
each interrupted write leaves a difference, and an idle grid would keep asking about them all. Instead:

- A job goes down the versions until one is saved or on six servers, which three rotten or false shares cannot undo.
- It ends only when every present holder has answered, nothing was turned down for room, and its last fetch changed the
  digest. From then on, whatever could alter the conclusion alters a digest or the membership.
- Every difference is listed again after an hour regardless. That covers a lost spare copy, and whatever this argument misses.
- A failing job rests for a quarter of the time that it has been failing. It used to rest for all of it.

### Receipts and idle writers

A watcher cannot tell a version that was saved before a claim from one that arrived after it, which the claimant may yet
overwrite. Waiting and then trusting it would make an answer depend on a timeout. So a server that grants a claim stores
what it would have acknowledged until then, in the same disk write. In memory only, that would not survive restarts.

An idle writer's attempt under its old number can be on three silent servers, and headers remember sessions for only two
minutes. No reply can show without a clock that the attempt is not an ancestor. So the attempt is not made: after 90 s
without a read or save the session claims. That costs a round trip only if the chunks were cached.

### A storm of polls

Seed 6018066 sent 342,000 polls in five seconds, and the guess was a loop. Counting polls by caller showed none. One retired
server had sat on nearly all of 32 councils, so 300 tenures were renewed within two seconds, at 55 polls of 21 servers each:
21 by the tenure's endorsers, 14 by the holder's, 14 by holders waiting for their turn, and the rest by the joiner.
Of seeds 0 to 1,999, the busiest schedules with one to four groups did the same.

Renewals now ask seven endorsers, begin a second apart, and are waited for in silence. The same five seconds have about 140,000
polls, much of it for slots that return to their holders. Three seconds apart was tried first, and missed the 20 s
that `test_stolen_keys.py` allows. Resting alone changed little, since every change of holder woke the others, who then went at once.

| Polls of the busiest group in 5 s, for each councillor | Before | After |
|---|---|---|
| Seed 6018066 | 653 | 432, with six slots handed back |
| The worst of seeds 0 to 1,999 | 517 | 282 |
| Their 99th percentile | 256 | 190 |

The first form of the pacing counted a slot's rest as its wait for the holders ahead, so on long links three renewed at once. With
one more holder silent, 7 of 42 seeds had a save of over a second. None has since `a9e4691`, and renewal there takes 16 s in place of 13.5.

`tests/simulation/storms.py` now fails such a schedule, and the old code fails it on this seed. The next busiest sender in 1,500
schedules was a repair that a save waits for and that finds too few shares: 19 looks a second, which [later failed the check](#storms-that-took-200000-schedules-to-show).

The check then found a second storm, in seed 9008155. A server with 16 doubts asked about all of them at every step of its duty, and a
changing view brings ten steps a second. It now rests 50 ms for each doubt, and at most 5 s, before it asks again.

### Storms that took 200,000 schedules to show

The check had passed 30,000 schedules. Two runs of 100,000 then failed it nine times. No answer was wrong in any.

| Seeds | Cause | Change |
|---|---|---|
| 12097616 | A lasting cut that three servers bridged. One side replaced a holder that it could not reach and the other brought it back, twenty times a second | A steward moves a slot again only after 3 s. In scripts the worst such cut went from 87 moves in 40 s to 27 in any |
| 12014617, 12020315, 12035887, 12077370 | Ten slots moved within five seconds, and each move made all ten holders poll | A witness that only looks on polls once a second, and planned moves come a second apart |
| 13006232 | Planned moves came on top of renewals, and had every councillor poll | They wait for any new tenure, and ask seven endorsers |
| 12020252, 12096335 | Up to 64 fetches lost their version together, and each searched for it | They share a search |
| 13070060 | A repair that a member waited for counted "nothing to get" as a success, which reset its backoff | That now lengthens the rest too |

Ten returning holders now get their slots back in 11 s on a LAN, where it took 1.7. As a part of the check's limit, the six
schedules of polls peak at 0.38 to 0.89. Without the onlookers' rule they reach 1.06, and without the 3 s rule 2.01.

The shared search was first wrong. It trusted `Lock.locked()`, which is false between a release and the next waiter's waking, so 64
fetches searched one after another, for up to 130 s. Its test had searched only once. Seed 12041127 was the simulator's own fault: it
read a server's store while the server reopened it.

## The long runs

| Run | Commit | Result |
|---|---|---|
| 40,000 schedules from seed 10,000 | ef15ab4 | One failure: the rotten third share above |
| 40,000 schedules from seed 100,000 | 5ec2481 | No failure; 20 minutes on 16 processes of an overloaded machine |
| 20,000 schedules from seed 11,000,000 | b4e9c8f | No failure |
| 100,000 schedules from seed 12,000,000 | 2ccece9 | Seven [storms](#storms-that-took-200000-schedules-to-show), and 12041127 |
| 100,000 schedules from seed 13,000,000 | 09a7163 | Two storms. A run from 12,000,000 was stopped after 35,000 with none |
| 100,000 schedules each from seeds 12,000,000, 13,000,000 and 15,000,000 | c7dedbe | No failure |
| Chaos, 10 servers, 600 s | d0f2f59 | No violation in 125,041 confirmed edits and 76,009 reads, under 543 faults |
| Chaos, 14 servers, 180 s | 5ec2481 | No violation in 43,828 confirmed edits and 26,882 reads, under 175 faults |
| 100,000 schedules from seed 1,000,000 | 56a653a | Five failures: the snapshot's read, 1014427, 1067665, 1068315 and 1068731; 4 minutes on 256 cores |
| 100,000 schedules from seed 1,100,000 | cb725fa | Four failures: 1154554, 1169182, 1177541 and 1197829 |
| 40,000 schedules from seed 1,200,000 | 2cac99d | No failure in 38,750; the last part of 1,250 was stopped before it reported |
| 10,000 schedules from seed 3,000,000 | b97878a | One failure, 3008203. The audit on 10 and on 40 servers, 150 s each, held |
| 6,000 schedules from seed 4,000,000 | 8219c4f | No failure |
| 100,000 schedules from seed 5,000,000 | 1a820d1 | Four failures: 5004607 and 5041650 in repair, 5015092 and 5046865 in the checker |
| 100,000 schedules from seed 5,100,000 | eebd341 | Four failures: 5138902, and three with too many orders to check |
| 100,000 schedules from seed 5,200,000 | e8af349 | No failure; 4.5 minutes on 160 cores |
| 210,000 schedules from seed 5,300,000 | 13acbcc | One failure, 5321075 |
| 100,000 schedules from seed 5,600,000 | 1bf348c | Three failures with one cause: 5647690, 5671251 and 5672468 |
| 100,020 schedules from seed 5,700,000 | dc9f091 | One failure in 96,686, 5789105. The 3,334 from seed 5,743,342 were stopped at the time limit with none reported |
| 10,000 schedules from seed 7,000,000, and 2,000 of `tangle` from the same seed | 9343c88 | No failure |
| 100,000 schedules from seed 6,000,000 | 8a954ca | No failure in 849,264 confirmed edits and 916,599 reads; 17 hours of CPU |
| 10,000 schedules from seed 7,100,000 | 70ded65 | No failure |
| 3,000 schedules from seed 8,000,000 | 2e14145, before a rebase | No failure |
| 10,000 schedules from seed 9,000,000 | e2fb2df | One failure, the storm in 9008155 |
| 5,000 schedules each from seeds 9,000,000 and 9,100,000, and 300 of `tangle` from 0 | e32465c | No failure |
| Chaos, 10 servers, 600 s | 56a653a | Every answer right in 164,253 confirmed edits and 98,960 reads, under 565 faults. One device ended by itself |
| Chaos, 10 servers, 420 s | 56a653a | No violation in 136,373 confirmed edits and 82,547 reads, under 408 faults |
| The test suite in ten parts, each on a machine of two cores | e9bec42 | 5 failures and 38 errors, from the two causes below |
| The same | 2cac99d | All 1,358 pass, in 26 minutes all told |

A seed replays on the commit of its run. The first two sets of schedules were the start of a run of 100,000 that was stopped early.

The run on 8a954ca went in 2,000 parts of 50 seeds, and each part reported. One was stopped twice by a limit of 90 s on a part,
and passed without that limit. Its seed 6018066 takes 60 s alone: it has 24 servers and the product's own number of groups,
and the servers sent [342,000 polls](#a-storm-of-polls) in the five simulated seconds after the last faults.

Between 8a954ca and 70ded65 the product changed only in `client/health.py`, which schedules never import.
Seeds 6,000,000 to 6,000,499 give the same traces on both.

The device that ended left no traceback. It had been stopped by the run at the moment when the shell that had started the run
exited. An 8 s run started in the same way did the same.
The second run had the same seed, and was detached from its shell.

Two cores showed two faults. Where the kernel's outgoing ports start at 16384, they took the ports of a local grid. And with 512
saves on their way from one device, servers fell silent for over a second and 4,096 creates at once failed: 7 of 10 runs failed,
some beside busy loops, and 2 did not end in 45 s. With 32, 64 or 128 all 10 passed, and 128 still had retries, so it is now 64.

In seed 1067665 a server refused its folder as format 129, because the manifest's checksum was seeded with the
format, and the same bit flipped there and in the body's first byte cancelled out. The checksum now covers both.

## Still failing

No seed is known to fail. That does not show that none would: most runs of 100,000 fresh seeds
have found something new, and only the run from 15,000,000 was both fresh and clean on the last code. That bounds the rate at
about 3 in 100,000 (95% confidence).

## Wrong guesses

- The test of siblings first demanded that a read return the newest version with three shares. A reader rightly
  passes over one that seven servers deny first, so either answer is allowed there.
- The calm phase first demanded ten shares of any version that three servers listed. If one of the three has rotted
  that is impossible. It now validates the shares of servers with rot, chunk by chunk, before calling a version recoverable.
- A schedule was meant to cost 0.14 s. It costs 0.2 to 0.4 s on a busy machine, much of it in founding the grid.
  With the product's own number of groups, 14 servers sent 18,000 polls and took 2.5 s, so nearly all schedules run
  with one to four groups, and one in a thousand with the real number.

## What is not shown

- More than three lost, old or rotten disks among a file's holders.
- Liars together with faults of the other seven. Liars here lie about files, not about membership.
- Rot that nobody reads stays until scrubbing finds it, which the 40 s of calm do not wait for.
- A watch can still miss a save whose writer died before its notice, if a claim followed and fewer than seven holders can
  show a receipt with one stamp. The next save ends that. With six receipts and one holder away, a watcher sees just what it would
  if that holder had got the claim first, and it has no key with which to settle the matter.
- A power cut everywhere, an unsaved version and three holders that are away but not revoked can together keep that
  file unavailable until one returns. [Lost disks](lost-disks.md) says why, and what ends it.

## Every check and fault, as of 0.6.0

| Check | Fails when |
|---|---|
| stale read, save below a saved version | A call names a version older than one confirmed before it began. |
| edit not applied exactly once | No order of the edits gives the confirmed sizes: an edit was lost or repeated, a failed one took effect, or a condition was ignored. |
| wrong data | A read's bytes are those of no version that it may show. |
| false conflict | A conditional edit failed though nobody else had edited. |
| watch went back | A watch gave a version twice or out of order. |
| shown and dropped | A later save or read lacks a version that a read had shown, where it [must stay](../docs/design.md#only-a-version-that-stays). A repeat of a final deletion stands for that one. With liars, only for a version that a notice or seven acknowledgements showed, and not together with copied devices. |
| confirmed by too few, called saved too early | Fewer than seven servers had held seven different shares. Simulator only. |
| sequence lowered, acknowledged but lost | A server went back on one disk, while running or across a restart. |
| pruned early | A server dropped a version before a newer one was known to be saved, or acknowledged by seven. Simulator only. |
| deletion undone | A server that knew a deletion to be saved went back on it. Simulator only. |
| a deleted file is charged, a replaced version is kept | That is still so 40 s after the faults of a random schedule, with no further save. |
| a chunk saved on too few | A version was called saved, though one of its chunks had never been on seven servers. Simulator only. |
| a saved chunk given up | A server freed its only record of a chunk of the saved version. Simulator only. |
| a move thinned a chunk | A server freed a share, and fewer different servers then held different shares of some chunk. Simulator only. |
| two versions under one number | Two versions with one sequence number were stored. |
| storm | In five seconds of a random schedule, one machine sent another over 200 requests of one kind, bulk data aside, or the grid polled each councillor of each group over 450 times on average. |
| leak | Five minutes after its last call, a device still has a socket, a stream, a session or room in its window. Over packets only. |
| unexpected error | A call raised something other than a Tenfold error, or a process logged a traceback. |

The random schedules have history on. After the faults they, and the chaos test, read some of each file's earlier versions, and each counts as a read that began when the file was made.
A version that a watch gave counts as confirmed. A confirmed edit must be applied once, and a failed one never. One that is reported unknown, is cancelled, or dies with
its device may be applied once or not at all.

The history does not say how many holders a read heard, so the other checks let any read show an edit that is under way and later fails.
On a real grid, `tests/audit/staying.py` checks that it does not.

When the faults stop, each of these must come true within 40 s, in turn: a read succeeds; the newest recoverable
version has ten shares; a save succeeds; ten servers hold it, or a later deletion with the proof of a final one. The simulator also validates every share that is left,
and every share that a server with a rotten disk sends.

Odd seeds run over packets (`packets.py`), with the product's own sessions, pacing and relays, and take nearly twice as long. The others, and scripts
unless they pass `packets=True`, run over whole messages (`network.py`), where a partition cuts a device off and a script can count round trips.
`tests/net/wire.py` puts the transport alone on one household's line.

A fifth of the seeds run with history off, and a tenth run again as a crowd of appenders (`--kind crowds`).
A schedule has 10 to 24 servers, up to four devices and five files, and two to five rounds of calls and faults.

| Where | Faults |
|---|---|
| Network | Delay, loss, resets, requests delivered again, partitions (also one-way), one kind of message held back, spoilt writes |
| Packets | Also reordering, copies, replayed sessions, full queues, closed ports, and routers that block datagrams, lose 30% or drop full ones |
| Servers | Kills, also after a chosen disk write; pauses and suspensions; power cuts everywhere; joining, retiring, revoking |
| Disks | Lost and torn unsynced writes; hung and full disks; on up to three servers, old and empty disks and rot |
| Devices | Kills, pauses, suspensions, cancelled calls, wrong and stepping clocks |
| Liars | Up to three replay, deny, pretend to store, disown, stall or garble; the other seven then suffer no faults |
| Plots | A save that three miss and others forget; holders that return after stand-ins have saved; liars and laggards that answer first; holders that miss edits in turn; a notice that dies with its writer; a changed client that saves over a deletion |

In 15% of schedules only three servers are harmed, and then every call must succeed, except a snapshot of an interrupted
write that fewer than three of the other seven have. In 17% the product's limits
are lowered, so that small files reach multi-part uploads, incomplete copies, cache evictions and the cleaner.

In one schedule of a hundred, volunteers switch their servers off in turn while repair takes 30 to 100 s for one share. The file must
then be readable whenever all are up, and each server must end in the slot where it began.

In one of ten, any rival makes devices [combine their appends](../docs/design.md#many-appenders), and liars replay offers and receipts.
In another, devices are copied with their standing claims, and the copies race and die. Notices are lost, disks emptied, and liars change sides.
The checker lets a confirmed edit go missing only if there is a liar, saves returned without their notices, and a conflict has the edit's bytes.

A quarter of the schedules have home lines, with their bandwidth and round trips of up to 250 ms, and hard disks.
Tests of overload give requests and openings a cost in processor time. Threads, real sockets and TCP's congestion control are not covered. Nearly all
schedules have one to four groups in place of the product's 32 or more, and 15% have the placement of 0.1.0.
