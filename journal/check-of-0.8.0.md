# Checking release 0.8.0 from outside

A model that wrote none of the code listed the promises, recorded what clients sent and got back while real servers and devices failed, and checked the records.
The machine had 32 cores, and other work kept its load between 10 and 490.

**No record shows a loss. One wrong answer was [found](#findings), and is fixed:** a guest's list could omit a share. One small bug is open, a full server refills slowly, and two waits are unexplained.

## The runs

The recorder is kept outside this repository. Its devices use the API, the command, fsspec, WebDAV, a mount, synced folders and Chromium. Files are chosen unevenly, and devices are killed and paused in every run.
At the end all faults are healed, every file and earlier version is read, shares are counted, and everything is deleted.

| Run | Servers | Faults on servers | Devices |
|---|---|---|---|
| Harsh | 12 | Up to 60% are killed, stopped, paused or cut off, one way or both. All are killed at once. Up to three get old or empty disks | Appends, whole saves, splices, copied devices, history, trees, a small quota, every front end |
| Liars | 10 | Three tell up to four of eight kinds of lie, changed every 25 s. Three others are killed, paused or cut off | Most of those, and shares, links and the bin |
| Churn | 15 | As harsh, while servers join, retire, leave and are revoked | The same |
| Siblings | 11, with `log = here` | As harsh | Processes that share a device, rival changes to one tree, moves between shares, a named share |
| Full | 12, with 222,000 shares each | As harsh | As liars, without synced folders. From the second run, 2,000 of the filler files are read with their history |
| Days | 13 | As churn. The first run had no churn, and at most three faults at once | Holds and links through 20 days, and devices whose clocks are wrong by up to 400 days |
| Days with liars | 10 | As liars | Holds, and wrong clocks |

| Pass | Commit | Seeds | Runs | Calls | Confirmed edits | Faults on servers | Devices killed or paused | Result |
|---|---|---|---|---|---|---|---|---|
| First | `14f09b14`; four more runs on `eb9cfd37` and `3b427d8f` | 111 to 134 | 11 | 43,726 | 9,587 | 511 | 260 | A name came back |
| Candidate | `2c7d3c4a` | 211 to 217 | 7 | 39,298 | 8,637 | 287 | 160 | That, five wrong lists, and late servers |
| Last | `0e5e8ddf`, where the source was frozen | 311 to 317 | 7 | 34,675 | 6,409 | 279 | 129 | No wrong answer. A name came back, and one call did not end |

The last pass had 18 emptied disks, 6 old ones, 7 new servers and 8 that left. No running server happened to be revoked in it, and two were in the pass before.
It checked 9,437 reads for being current, 192 reads of a midnight, 6 restores after a thief, 10 changes of rights, 574 calls by people without the right, 215 visits to links, and 72 files that left a folder.

### The new promises

- **Holds.** Three members edit their trees for three days. Then a thief with a copy of each device overwrites, deletes, unshares, forgets history, empties the trash and removes the alias, on four days of a week.
  After each attack a new device reads files as of earlier midnights. Half an hour short of seven days, the member follows the manual: `rekey --unshare` and `restore home: --at`, both killed at random and repeated.
  The tree must equal midnight's, the thief must be shut out, and the erased versions must be gone ten days later.
- **Shares.** An owner moves two guests between writing, reading and nothing, and is killed in the middle. They and a third guest append, read and make files, also with every cap that they have ever seen. Two synced folders work in the share.
- **Links.** Folders are linked, as copies or to follow, and then edited, revoked, unshared or left to expire. Chromium downloads from them, and bare requests ask the gateway for other files.
- **The bin.** A colleague destroys files in seven ways. What then leaves a folder, with a write cap or a read cap, must be in its bin or readable on the grid. A quarter of the passes are killed.

For the days, one offset is added to every process's clock. Servers distrust a clock that leaps, and then free nothing, so the first three such runs could not have shown a held version that is freed early.
Later ones count a leap as running time, as the simulator's tests do, and review every 5 s instead of 600.

## The checker catches wrong answers

Records were falsified in 49 ways, one for each main rule, and each was caught in at least one record. Some falsifications went unnoticed in a record that lacked the calls to contradict them.

Four bugs were also planted in a copy of the product, and one run reported them all.

| Planted | Reported |
|---|---|
| `share remove` keeps the old keys | 28 reads and 56 writes by people without the right |
| The gateway ignores expiry | 62 answers after a link's end |
| The bin deletes what it is given | 107 files that were nowhere |
| Holds last six days | 24 unreadable versions, and all three restores failed |

## The promises

These are the project's first four, and those of [the manual](../docs/promises.md) and its pages. For what is not checked here, [the index](../tests/README.md) names the tests.

| Promise | Checked | Not checked |
|---|---|---|
| No server stores or serves an invalid share | Every read is compared with what was saved, also among liars who garble | No forged write was sent |
| No server lowers a number; twins have one winner | `check` during and after each run | |
| Seven acknowledgements are a save | No confirmed edit is missing, after kills of all and liars who pretend | Power cuts that drop unsynced writes |
| A read is the last save, a newer one, or unavailable | Every read, from devices that have seen nothing, or have wrong clocks | Liars while only four to six answer, which is not promised |
| Repair restores ten shares, and overwrites nothing newer | Every file at the end | Its order of danger. A whole refill of a full server |
| A confirmed edit is applied once, in order, also if combined or from a copied device | Each append's place and offset | |
| A refused edit never takes effect; `once`, `if_version` and `update` | Every such call | |
| A second reader never sees less; `watch` and `follow` give what stays | Every read | |
| A deletion is final, and its space comes back | At the end of each run | |
| Servers and devices hold no plaintext; logs hold no caps | A search of their folders | |
| Old and empty disks do not count until they have caught up | No old read after them | |
| A leaver hands over first | Churn, days | Former keys that sign something false |
| No entry is lost, and a moving one has one name; trash and tree restores; `unshare` | A model of the tree after each step, with steps killed and repeated | The trash's 30 days |
| History has each whole save, with its time and author | Every kept version is read | Its 30 days, and a full allowance |
| Holds outlast a thief for seven days, and then end | Days | A thief who signs headers by hand, or makes a tree unreadable. The ceiling |
| A removed person reads nothing new and changes nothing; the others carry on; a killed removal can be repeated | Liars, churn, siblings, full | `share forget`, and mounts in a share |
| A link gives the last save or its copy, opens nothing else, and ends when revoked or expired | Liars, churn, full, days | Allowances. A gateway that lies or is killed. Firefox |
| A synced folder loses no edit; its bin keeps what the grid cannot give back | Harsh, liars, churn | Missing or emptied folders, what is left out, the bin's eight days |
| On a mount `fsync` means saved, and `open` sees the last save; so for fsspec and WebDAV | Harsh | Locks and databases |
| A stolen device is shut out, and its member keeps files and aliases | Days | The recovery code |
| Quotas hold, and the trash gives way oldest first | Harsh | |
| A read cap changes nothing | Appends with one | That a later read cap opens no removed text |
| Bounds on time and traffic: 30 s, 20 s, a fifth more requests, small changes | | All, since the machine was overloaded |
| Pins, damaged stores, audits, trustees, invitations, the systemd unit, the app, older releases' data, 900 servers | | All |

## Findings

**A guest's list could omit a share that they had. `0e5e8ddf` fixes that.** It happened five times in three runs on `2c7d3c4a`. The guest had read their grant, and the share then got fresh keys before they tried the cap in it.
A script in the simulator showed that a new share then never got its alias. `tests/sharing/test_overtaken_grants.py` has both cases.
A run that did little but list shares had one wrong list in 3,795 before the fix, and none in 2,084 after. That alone is too few to prove it.

**A name can come back in a synced folder. This is open, and loses nothing.** In four runs, files in a share ended under an earlier name too. In the two that were examined, they had been renamed during a long `share remove`. A hundred renames amid removals, with no faults, did not show it.
The folder knows its own cut-off move by the file's identity, which fresh keys change. So it takes the moved file for a colleague's. `tests/sync/test_moves_and_unsharing.py` shows that case. That it was the cause in those runs is inferred.

**A full server refills slowly.** Three of twelve were emptied at once, at a load of 40 to 70. After 11 minutes, the one that was examined had repaired 48,000 of its 222,000 files on 85% of a core, and forecast 31 minutes more.
At a load of 140 to 330, three had done 19,000 to 25,000 after nine minutes. They said `catching up` meanwhile, and every answer was right. No run waited for the end, so the full runs excuse the missing shares of such servers.

**Five full servers were still `catching up` three minutes after the faults had ended,** in seed 217 on `2c7d3c4a`. All had been killed twice, and one had had an old disk. One file's history had nine shares, and every answer was right.
They may have been filling slots that they got as stand-ins, at the pace above. The recorder did not yet note what they waited for. In the next full run, only emptied servers were late after seven minutes.

**A change from writing to reading did not end,** in seed 315 on `0e5e8ddf`, at a load of over 300. Its first try ended as unknown after 154 s, amid outages. The recorder killed the second after about 200 s, 40 s after the last server was ready.
It is not known whether it was slow or stuck. The share's files could be read and saved, and had lost nothing. The other 59 changes in these runs ended.

**A move out of a directory whose `unshare` has stopped at a hard link is a copy,** as out of a share. That errs on the safe side.

## False alarms

| Alarm | Cause |
|---|---|
| A replaced file was neither in the bin nor on the grid | Three passes in a row were killed. The next one put it in the bin |
| History stayed charged after its holds had ended | The leaping clock, as above |
| Two leavers were still copying earlier versions after three minutes | Probably the same: that run had the leaping clock, and both were making progress. With leaps counted as running time, all nine of the next run left |
| A live link was called expired | The clock leapt during the visit |
| The last append to two files was refused | They were in a trash, where 0.8.0 refuses saves |
| A device hung | It kept repeating a tree's restore that was rightly refused, since a directory had been deleted for good |
| Moves between bare caps lost appends; a repeated restore was refused; held bytes stayed after a deletion | The recorder was written for 0.6.0, and was corrected before these runs |
