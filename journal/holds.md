# History that no key can erase

## The problem

Six documented commands, run with the keys of a stolen laptop, left 0 of 81 files: on the grid, on the member's other computer and on a colleague's. A write cap could erase any history, and ransomware can run those commands.

Honest use lost versions too. History had three guards against a burst of rewrites, and each had a hole ([the record](bugs/guard-left-too-early.md)):

| Hole | Measured |
|---|---|
| Young files' first versions gave way | With four files of 180 kB under 1 MB, some had nothing to go back to |
| What was saved minutes before an upload gave way | Two of four contents |
| Saves by renaming escaped the allowance | 28.3 MB of 10 MB |
| Files from before history had none after a small edit | Always |

## The rule

**A holder frees a copy only on the day on which it came. It holds any other for eight days, at its owner's expense.**
The rule reads nothing that a writer controls, except for the day within an hour of midnight. `protocol/file/holding.py` has it.

A first model ran it against a patched client and three liars, over 2,000 seeded schedules, and caught 16 of 16 planted faults. Those faults are the simpler rules that fail:

| Simpler rule | Why it fails |
|---|---|
| Hold only what the next header names, or let `since` or a deletion erase | The thief signs those |
| Believe the signed day at any hour | The thief dates the replacement yesterday |
| Never use the signed day | Holders hold different versions of a busy file, and none has four |
| The device signs by its own clock, or an earlier day than it has just read | A directory at midnight names a file that was not there |
| Hold only what is known to be saved | A holder may have missed the notice |
| Date a replacement by when the newer copy came | The thief calls a failed save saved, days later |
| Seven days | The theft can come 26 hours after the last good midnight |
| Hold every replaced copy | An editor that saves each minute is refused |

## Other options

| Option | Result |
|---|---|
| Whatever was replaced within a day never gives way | Built: [the patch](patches/history-last-day-stays.patch). It closed the first three holes and removed 56 lines. But 14 of 104 other cases failed, eleven by a refused save: a file of a tenth of the quota could be rewritten about five times a day. And a write cap still erased everything |
| Only the owner's key erases at once | Not built. That key is on the laptop |
| A separate key for erasing, or the keeper's | Not built. It would be lost or kept on the laptop, and a keeper can be tricked |
| Seal every old file again in one migration | Not built. It needs each write cap and an upload of everything. A holder can keep the old version with neither |
| The midnight rule alone | It holds nothing that was saved today, so the first two holes stay |
| **The midnight rule, one guarded version, and one ceiling** | Chosen |

## Decisions in building it

**A held version is a kept version with two more numbers,** its first and last midnight. Erasing it sets its days of history to 0. So the shelf, undos, scrubbing and reading needed almost no change.

**One guard replaces three.** It is the first version of a live file that was replaced within 24 hours and is not held. Guarding that had been tried before, and undone because a new file of over half the quota could not be saved twice.
What changed is that history may now use unused quota: that file passes up to three quarters of a quota.

It first counted in full beside a file's holds. Then rewriting four of eight files three times in a day was refused, which the old guard had allowed. It now counts only as far as it is larger than they are.

**Trash that gives way is refused like a rewrite.** We first let every deletion pass, since it is held anyway. Ransomware that saves under new names could then push over half a quota of originals out of the trash, and the restore itself was refused.

**The day of each change is in the log.** The first plan dated a replayed replacement at the restart. A power cut just before midnight would then have held every version in a busy file's log, and refused saves for eight days.

**A version is charged when it arrives,** and not when its notice does. Otherwise a thief sends unconfirmed rewrites of all files, each of which finds the account empty, and then the notices.

**A card has what a held version shares with the current one.** A one-byte edit holds one chunk, and each later edit of that day adds to the same hold. Without that number, either the later edits are free, or an editor is charged for the whole file at each save.

**Versions without history have no openers,** so closing their records protects nothing. Servers ask for a signature by the file's key instead. Any server of the grid may still fetch them, since repair needs that.

## Where two demands conflict

| Demands | What was chosen |
|---|---|
| One ceiling of 1.5 quotas, and never refusing a sixteenth a day | Eight sixteenths are exactly half a quota. But the shelf adds 4%, and a ninth midnight is held until 02:00. A member who has kept to a sixteenth on each of nine days may therefore pass the ceiling by that much. Letting *anyone* add a sixteenth a day was simpler, but gives a flooder two quotas |
| That ceiling, and `unshare` at any time | Unsharing a full quota needs the old tree held and the new one stored, and holders cannot tell it from a theft. So saves that the owner signs for it get one more quota. A colleague cannot sign them. A thief with the owner's key can, and so can take 2.5 quotas of disk; the keeper's `coop rekey` then lends room |
| Holds, and repair on a full disk | Holds stay. A thief could otherwise fill the disks to erase them |

## Wrong guesses

- We expected `coop rekey` to give the member an empty account. It changes only the device's key, so the thief's holds stay charged.
- Two spans of midnights were first joined by taking the lowest and the highest. A version that is held without having seen a midnight could then be listed for days on which it did not exist.
- A held version was laid on the current copy even if that was still empty, since repair would fill it. A thief could delete the file first, and all ten shares were lost in a test. The undo now takes those chunks along.
- The shelf sorted versions by number alone. History never kept twins, but holds do.

## What it costs

In the simulator, on one holder. A file of 1 MB has a share of 361,375 bytes.

| What happens to that file | Held, for eight days |
|---|---|
| Made and deleted on one day | Nothing |
| 100 bytes edited | 3,593 bytes |
| Deleted | 379,662 bytes, or 105% of its share |
| Rewritten three times a day, for ten days | 3,036,290 bytes: eight versions |

On real servers, the two documents that were saved daily by renaming now leave 19.1 MB of history beside 9 MB of files, under a ceiling of 30 MB. They rewrite 45% of the quota a day, so that takes refusing most of their saves.

One who rewrites a 150th of the quota each minute, as 100 MB of 15 GB, has about 6% of it held. The most that honest use takes is what it was, 1.5 quotas, but members now reach it sooner, since history uses unused quota.
A deletion's disk comes back after eight days instead of at once. Its share is copied to the shelf within a minute, which costs one read and one write of it.

Saves of 100 bytes to 20 files that were two days old, on simulated disks with 5 ms seeks and syncs:

| | Median wait | Longest | Requests | Writes and syncs on a holder |
|---|---|---|---|---|
| The day's first save, without the rule | 19.4 ms | 34.3 ms | 20 | 6.6 |
| With it | 19.4 ms | 34.3 ms | 20 | 6.6 |
| A later save, either way | 19.4 ms | 27.0 ms | 20 | 6.8 |

The day rides in the log's record and the time in the replies, and history already kept each hour's first save. A header grows by 5 bytes, a reply by 5, a log record by about 7, and a file's card from 122 to 134.
The simulator does not count processor time, and we have not timed real servers.

## What is still open

- On more than ten servers the ceiling is audited, as quotas are, and saves do not wait for that. On 30 servers a burst of 20 seconds reached 2.0 quotas before it was refused. A cure would have each save wait for a count of the whole grid, which is a round trip that small saves must not gain. Giving each server a fixed part of the ceiling would refuse honest members whose few large files lie on the same ten. Neither was built.
- Work since the last midnight has no guarantee against a key.
- Large uploads were checked before their parts are put together, and charged after. Several that commit at the same moment could therefore pass the ceiling, as they can the quota. Four rewrites of a quarter of the quota each reached 1.75 quotas in the simulator. They are now checked once more in the step that stores them, which has ended this.
- A thief of the keeper's key can lower a quota, and history then gives way. With a quota of one byte, the held version stayed, and both other earlier ones went. Lowering the servers' disks in the roster erased nothing in the simulator.
- Each refused save is settled by a save of a header, which passes the ceiling by about 2 kB on each holder.

## A save's wait on real servers

`83fd7d9a` and `37e2f71e` ran in turn, three times each. The second has holds, and also the other rules of this release. In the field, on 15 servers with one hung, a save's median / p99 were 220 / 401, 219 / 381 and 222 / 396 ms before,
and 218 / 395, 223 / 398 and 224 / 400 after. On loopback they were 6.4 / 9.0, 7.0 / 9.3 and 5.9 / 8.6 before, and 6.8 / 9.6, 6.8 / 9.7 and 7.8 / 10.1 after. No run spanned a midnight, so none put a version on hold.

## Finer rules, as of 0.8.0

The manual leaves these out, since a user need not know them.

- A holder frees a copy only on the day (UTC) on which it came, and holds any other for eight days after it is replaced or deleted. So for seven days after a thief's first write, there is a held midnight at most 26 hours before it.
- A save that was unconfirmed at midnight is held too, since a holder may only have missed the notice.
- Days go by each holder's clock. From 23:00 to 01:00 the day that the writer signed chooses between the two, so that all holders hold the same version of a busy file. A device signs the day of its holders' median time, so its own clock does not matter, and a false day moves midnight by an hour at most.
- A holder whose clock is over 20 minutes out counts as one of the three liars. A wrong clock can weaken a hold, but makes no read old.
- At a midnight of the last eight days, the holders' word alone decides which version a file had, so no false date can change the answer.
- An alias is looked up even in a list that `rekey` has replaced since. A restore goes into the alias's present directory if that is the old one, what `unshare` has made of it, or one that is the member's alone.
- A file's guarded version is the first that was replaced within 24 hours and is not held. It counts against the ceiling only as far as it is larger than the file's holds, and small edits and restores are not refused for it. `--forget` or a deletion erases it.
- If deleting trash would free quota but no room under the ceiling, only today's files give way.
- History gives way on a disk that has only its last fifth left. Holds stay, also if repair needs the room, so a full disk refuses overwrites.
- A member who takes a file over, as from one who was revoked, needs room for its holds too.
- On more than ten servers the ceiling is audited as quotas are, so a quick burst can pass it. A member who has changed at most a sixteenth of the quota's worth of files on each of the last nine days may pass it by about a tenth of the quota.
- `held_has_jumped` is true if what is newly held is over half of all that is held, over a quarter of what is used, and over 100 kB.
