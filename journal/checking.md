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

No random schedule produced a wrong answer from the unmodified product (one was reported; see below). All that they found was a loss of
availability or of shares, so the calm phase found more than the history checker did. Most came from two rare things
at once, usually rot and something else. Lowering the store's and the client's limits found nothing of its own.

## The long runs

| Run | Commit | Result |
|---|---|---|
| 40,000 schedules from seed 10,000 | ef15ab4 | One failure: the rotten third share above |
| 40,000 schedules from seed 100,000 | 5ec2481 | No failure; 20 minutes on 16 processes of an overloaded machine |
| Chaos, 10 servers, 600 s | d0f2f59 | No violation in 125,041 confirmed edits and 76,009 reads, under 543 faults |
| Chaos, 14 servers, 180 s | 5ec2481 | No violation in 43,828 confirmed edits and 26,882 reads, under 175 faults |
| 100,000 schedules from seed 1,000,000 | 56a653a | Five failures: the snapshot's read above, and four below; 4 minutes on 256 cores |
| 100,000 schedules from seed 1,100,000 | cb725fa | Four failures, all below |
| 40,000 schedules from seed 1,200,000 | 2cac99d | No failure in 38,750; the last part of 1,250 was stopped before it reported |
| 10,000 schedules from seed 3,000,000 | b97878a | One failure, 3008203, below. The audit on 10 and on 40 servers, 150 s each, held |
| Chaos, 10 servers, 600 s | 56a653a | Every answer right in 164,253 confirmed edits and 98,960 reads, under 565 faults. One device ended by itself |
| Chaos, 10 servers, 420 s | 56a653a | No violation in 136,373 confirmed edits and 82,547 reads, under 408 faults |
| The test suite in ten parts, each on a machine of two cores | e9bec42 | 5 failures and 38 errors, from the two causes below |
| The same | 2cac99d | All 1,358 pass, in 26 minutes all told |

The first two sets of schedules were the start of a run of 100,000 that was stopped early.

The device that ended left no traceback. It had been stopped by the run at the moment when the shell that had started the run
exited. An 8 s run started in the same way did the same.
The second run had the same seed and a session of its own.

Two cores showed two faults. Where the kernel's outgoing ports start at 16384, they took the ports of a local grid. And with 512
saves on their way from one device, servers fell silent for over a second and 4,096 creates at once failed: 7 of 10 runs failed,
some beside busy loops, and 2 did not end in 45 s. With 32, 64 or 128 all 10 passed, and 128 still had retries, so it is now 64.

### Still failing

A seed replays on the commit of its run.

| Seeds | What happens | Cause |
|---|---|---|
| 1068315, 1068731, 3008203, 1169182 | A file stays unreadable. The first two still were after 25 minutes; the last was not examined. | An unsaved version is on two servers, and all others doubt it. A successor in a slot, or an emptied disk in a later tenure, has only inherited the doubt and counts neither as denying nor as emptied, so seven are never reached. |
| 1014427, 1154554, 1177541 | Nine, nine and seven distinct shares after 40 s of calm. The first still had nine after 25 minutes. | Not found. |
| 1197829 | The checker reports wrong data. | A gap in the checker. The read showed an edit that was under way and later failed, newer than all that was saved when the read began. The checker insists that a save confirmed during the read comes before that edit. |

Seed 1067665 is mended. A server refused its folder as format 129, because the manifest's checksum was seeded with the
format, and the same bit flipped there and in the body's first byte cancelled out. The checksum now covers both.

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
- A watch can miss a confirmed save until the next one, if its writer dies before sending the notice and another
  device then claims and dies too.
- A power cut everywhere, an unsaved version and three holders that are away but not revoked can together keep that
  file unavailable until one returns.
