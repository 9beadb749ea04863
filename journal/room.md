# Room: no save deletes the trash

**Problem.** Up to 0.8.0 a save that met a full quota deleted its owner's oldest trash, and tried again. Testers lost data that way in plain use:

- Ransomware that writes new files pushed 9 of 14 originals out of the trash for good.
- A `link create` that was refused, and a restore that failed, had each emptied the trash first.

And members got stuck. Removing, cutting short, restoring and reviving shared an overdraft of 1 MiB a day with refused saves, so a program that merely kept trying shut its member out of deleting.

Each release had added a guard: files older than a day gave way only into history, moves out of a share added up their sizes first, a copy spared its source, and so on. Each new command needed its own.

## The rules

1. **No save deletes what somebody removed.** It is refused, and names `trash empty`. Only scraps give way: temporary files, spent logs and precautionary copies.
   Apart from any save, a running program deletes its temporary files after an hour, and week-old trash while under a tenth of the quota is free.
2. **The ways back use the second quota** that `unshare` already had. The owner signs them, so neither an ordinary save nor a colleague can use it up. It gives a thief nothing, since the owner's key could sign for it before.

The two must ship together. With the first alone, a restore after ransomware has no room.

## Options

| Design | Verdict |
|---|---|
| The trash counts, and goes after 30 days, as in Google Drive | Simplest, and nothing goes in vain. But a program that churns stops until a person acts |
| The trash does not count, as in Dropbox | The provider pays for it, which volunteers cannot |
| It does not count, but is cut to half the free quota, as in Nextcloud | Cleaning apart from any save is right. But it deletes most when the quota is full, which is how ransomware leaves it |
| It is charged like history, and stays a week | `rm` would free quota at once. The same choice then returns at the ceiling, where emptying only turns trash into holds, so no command cures it |
| It gives way once it is a day old | That stops ransomware, but a failing command still empties the older trash |
| **The first, with scraps and an early expiry** | Chosen |

Only the last was built. The three products are as documentation and third parties describe them.

Ransomware's originals and a build's output look alike: made today, removed today, and followed by new files. Only time tells them apart, so one of them must wait. Now the build does, if a week of its removals is more than the free quota.
Removing a 40th of the quota each day, at 70% full, was not refused in 16 simulated days.

## Costs

Near the quota these now need `trash empty` first: replacing a large file by `rm` and a new save, moving a file that fits only once between synced folders or out of a share, and `mv -f` over a large file.
A restore can leave a member over the quota until then. A script of single commands gets no early expiry.
Saves that change only a header carry one more signature.

## What was deleted

Giving way into history, with its guesses about a file's age and holds; the check before a move out of a share; the loop in which a restore made its own room; the sparing of sources and copies; the servers' special case for a deletion that keeps history; and the file by which synced folders told each other of removals.
What remains for stored data is `legacy/giving_way.py`, which calls off a deletion that 0.8.0 had begun. Entries whose files have already given way into history stay readable and erasable.

## What failed

- **Not holding a version that has a removal's notice** stops temporary files from filling the history. But a thief can mark a file, which stays readable, and delete it ten days later with nothing held. [The patch](patches/removed-versions-are-not-held.patch) has that test.
- **Knowing a cut by its few new chunks** still refused a file with an insertion, whose cut rewrites most of what stays. The device now goes by what the edit did.
- **Naming the cure only after a search had found trash** left it out wherever no search is made, as for directories. Every refusal for the quota now has it.
- **Dropping the whole count before scraps give way** looked safe, since they are only scraps. But a precautionary copy can be somebody's work, and on 13 servers single holders understate the shortage. The count stays.
