# Everything in a trash refuses saves, and the row says when that is still to be done

**The problem.** [The first version](saves-in-the-trash.md) gave notices only to what a handed-out cap leads to, and lifted them before a restore. Testing on ten real servers found three losses:

| Steps | What happened |
|---|---|
| A colleague uploads into a share, and the owner removes that file or its directory meanwhile. Or a program has opened a file by its name | The save was confirmed, and was in the trash |
| `trash restore` of a share is killed | The share stayed in the trash without its notices, and took saves |
| `mv` out of a share on a mount, while a colleague appends | 39 of 45 confirmed appends were only in the trash |

All three have one cause: a file could be in a trash without saying so. Nobody can know who has a file open, so no exception is safe.

**The rule.** Notices follow the name. A removal takes the name, and returns once all under it has a notice. A restore gives the name back, and then lifts them.
Until the notices agree with the name, the row says so, and the next writer who sees it finishes the work. `client/directory/removal/notices.py` has the steps.

## Options

Only the last was built. The costs of the others are counted from their steps.

| Option | Saves for one `rm` | Verdict |
|---|---|---|
| Each save by name looks the name up again before it returns | 1 | It adds a round trip to every save, which is the main job, and does nothing for caps |
| The notice first, and then the row | 2 | No save ever lands in a trash. But an `rm -r` that is interrupted leaves thousands of named files refusing saves, and nothing in their directory says so |
| One verdict closes the files and takes the name, as in [a move out of a share](no-key-leaves-a-share.md) | 4, and a deletion that servers keep for good | Atomic. But any edit calls it off, so one busy log, or one spiteful colleague, could keep a large tree from ever being removed |
| **The row first, and then the notice, with the row as the record of what is due** | 2 | Chosen. A removal always wins, and a kill leaves only work that others finish |

What remains is the time between a killed removal and the next writer's look at that directory. The removal has not returned, so a save in that time is one that came just before it.
It also changes the entry's fingerprint, so the entry comes back instead of expiring.

## The mount's `mv`

After `EXDEV` a program copies and then removes, and the mount cannot make those one step. It now remembers the versions that the tree had at the rename.
When that process removes one of the files, the notice comes first, and the name goes only if the file is unchanged. Otherwise `mv` reports `EBUSY`, and both the copy and the original stay.
A second attempt goes through, since the program has been told. If the mount is killed between those two saves, that one file refuses saves until `tenfold trash restore PATH`.

Doing the copy inside `rename` would be atomic too. But the kernel allows one rename between directories at a time, and locks both, so a large move would stop the mount for as long as it uploads.
A move to another file system never reaches the mount as a rename, and stays as it is between two local disks.

## How it was checked

`model/removal_notices.py` has 2,008 states, and needs each of its six rules. `tests/members/test_notices.py` kills or pauses removals and restores at every step.
It found one fault that the model, which has a single directory, cannot show: a slow restore of a tree lifted the notice of a file that had been removed from it meanwhile. So a walk now lists its directories again when it ends.

The whole suite then found four more, all from notices now being everywhere:

- The app took the notice for a colleague's save, and put back the side of a conflict that it had just removed. It now compares the last change, not the version.
- `trash restore` of a name that was in use lifted the notices of a removal that ran beside it, and reported success. It now looks again like the others.
- The notice is signed today, so a file from last week passed for one that servers do not hold. It gave way to a save that the ceiling then refused. The day now comes from the version that the notice repeats.
- Deleting a removed file by its cap was refused as a save. A deletion loses nothing that its caller wants, so it is let through.

## What it costs

- `rm` of a file takes two saves and one more read, where it took one save. `rm -r` and a restore take one save for each file, 32 at a time. Temporary files that skip the trash cost nothing more.
- A register cannot tell that a tree with one of its names was removed. So if none of a file's other names is known to be in use, the remover searches its own trees for them. A name in a trash that it cannot reach keeps the file open.
