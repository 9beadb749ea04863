# `unshare` seals its tree instead of searching it

**The problem.** `unshare` gives a tree fresh keys from the top down. A file that is moved from a directory still to come into one that is done keeps its old caps, and the command reports success.
Release 0.5.0 searched the finished tree up to eight times, and traced each moved file to the directory that it was made in, within a budget of reads. Two tests still showed leaks: a file that only passed through an
old directory, and one whose directory was removed. A third showed that the search never ends while folders keep arriving. Three attempts to search harder had each done harm on busy trees
(`bugs/unshare-misses-moved-file.md`, `bugs/unshare-chases-arriving-folders.md`).

**The decision.** Refuse those moves. Each fresh directory is born sealed, and one pass is enough. A trial that kept the marks in memory had shown no leak at any of 65 points of interruption.
The tracing, the searches and their three limits are gone.

## Where the mark lives

| Option | Cost | Verdict |
|---|---|---|
| A flag in each header, cleared at the end | One more save for each directory | A directory that is made meanwhile must inherit the flag, and can then be born just after the clearing, sealed for good. After a kill only a repeat opens the tree. Not built |
| Each header names the top directory, whose flag counts | One save in all | Whoever may write only a subdirectory could not lift it, not even to restore a file. Not built |
| Each header names a file, and is sealed until that has a deletion | Takes no space | A deletion that is lost with its disks would seal the tree again, years later. Not built |
| **Each header names a file, and is sealed while that exists** | Five small saves in all. A directory's first move afterwards pays two reads and a save, to drop the stale name | Chosen |

The chosen one fails toward being open, and that is safe, because the command looks at the seal last and fails aloud if it is gone. That one check allowed the rest:
a restore and a rival `unshare` simply lift the seal, and the file hangs on an ordinary held row, so a killed command's seal is freed like any dead session's file.

## What we got wrong

- **The trial's rule leaks once the searches are deleted.** `mkdir d/new; mv d/old/f d/new` goes to a directory with no mark. The trial still had a search that caught it. Hence the inheritance.
- **The first version guarded only the way in.** An independent tester's fuzzer, whose former writer keeps every key that an old cap ever shows, found a leak in 11 of 2,000 races.
  A move from a finished directory into an old one writes the fresh key there. If the move succeeds, the file is met and copied again. If it fails, the file stays where it was, with a key that is known.
  The model had missed it because its moves never failed. Now the source is checked too, and the same fuzzer finds no leak in 2,400 races.
- **A removed directory lost its refusal of new names**, since the copy dropped that section. The same tester found it.
- **Links that were renamed meanwhile stayed dead.** The searches had mended those in passing. One more listing left a window, so relinking now notices a missing link and lists again.

## Evidence

`model/unsharing.py` finds no leak in 849,706 states with two racing moves, and finds one when any of its seven rules is left out. The quick test uses one move, and 40,543 states.
With real processes, after a `kill -9`: `mv` exits with 4, a mount says `EBUSY` while `cp` and `sed -i` work, and a synced folder waits and sends its move after the repeat.

**The cost.** Moves between directories fail while the command runs, mail delivery included. In the fuzzer, where up to six commands race with it in a tree of five files, 22% of the runs ask for a repeat.

**What no seal stops.** A member who hands out a fresh cap during the run, as by `ln alias: d/old/x`, has shared it again. The command fails if it meets such a link, but cannot know of one that is gone by then.

## The steps and cases, as of 0.6.0

`tenfold unshare PATH` copies a file, or each file and directory of a tree from the top down, to a fresh key:

1. Each of the file's names records the fresh key in `next_cap`.
2. The content is copied. That needs room for a second copy of up to eight files at a time.
3. **The old file is closed**, by a save on the very version that was copied. Its caps now say that it is deleted, and its names lead to the copy.
4. The entries are rewritten, and the old file and its pointers are deleted. That is [final](../docs/design.md#deletions), even for a changed client.

So every confirmed write is in the copy, wherever the command is cut off. Until it is then repeated, a file that has a
`next_cap` cannot be linked or moved to another directory. A copy that is refused for room is called off, and so is one whose file is restored from the trash.
That saves the old file once, so that step 3 needs a newer copy, and then deletes the copy unless it has changed.

A directory's hidden rows are freed as soon as it has its fresh key. So a removed or replaced file loses its caps even if a mount has it open.

Links in the tree and the member's own aliases are changed to the new caps. So that a repeat can do that, each linked file's old and new index are first noted
in a directory with the secret `H("unshared", secret of the list of aliases)`. A `next_cap` that is found inside the tree was open to the tree's old caps, so that file is copied twice.
A file with a hard link outside the tree is left as it is, and reported. The old caps can still read such a directory, so its links into the tree
are changed only by a repeat that takes it too. The notes are kept until then. A colleague has no access to them, so the member who began should repeat the command.

### The seal

Each directory is visited once, and its copy is **sealed** until the command ends. So is a directory that is made in a sealed one.
No name can be moved or linked between a sealed directory and another: commands exit with 4, a mount says `EBUSY`, and a synced folder waits. That includes mail delivery from `tmp` to `new`.
Making, editing and removing files, and renaming within one directory, go on working. If that changes a name which the command is just about to copy, it asks for a repeat.

The seal is an empty file, which [section 142](../docs/format.md) of each directory names, and it holds while that file exists.

| What lifts it | When |
|---|---|
| The command itself | As it ends, well or not |
| Another `unshare` of the tree or of a part, or a restore from the trash there | At once |
| Any session that uses the directory above the tree, where a held row has the file | From 15 minutes after the command was killed or suspended |

A command whose seal has been lifted exits with 5, and must be repeated. So must one that finds a link to a fresh key in a directory that old caps could still read.

### Links that lead out

`unshare` cannot take back the caps of a file outside the tree, and any writer of the tree can move a file out and put a link in its place.
So it refuses a tree that has links which lead out with a write cap, and names them. Remove them, or choose:

| Option | Each such link | One in the tree's trash |
|---|---|---|
| None | Is refused | Gets a read cap instead. A hard link is restored as a copy |
| `--links copy` | Is replaced by a copy of its file or tree, and of whatever that tree's links lead to. The originals stay | Gets a read cap instead |
| `--links keep` | Stays, and its caps go on working | Stays |

## What a member sees, as of 0.8.0

`tenfold unshare PATH` copies a file or a tree to fresh keys, which needs room for up to eight files at a time. Each old file is closed by a save on the very version that was copied,
so every confirmed write is in the copy. Earlier versions are erased, so at a terminal it asks first, unless you add `--yes`. If the command is cut off, repeat it. A colleague can finish it too, but cannot mend your aliases.

Links in the tree and the member's own aliases get the new caps. A file with a hard link outside the tree is left, and reported.
Until the command ends, the finished directories are [*sealed*](sealed-unsharing.md): no name can be moved or linked between one and another directory. Commands exit with 4, a mount says `EBUSY`, and a synced folder waits.
A killed command's seal can be lifted by a repeat at once, and by others after 15 minutes.

### Links that lead out

`unshare` cannot take back the caps of a file outside the tree, and any writer of the tree can move a file out and put a link in its place.
So it refuses a tree that has links which lead out with a write cap, and names them. Remove them, replace them by copies with `--links copy`, or let their caps go on working with `--links keep`.

## Details that the manual leaves out

A colleague can finish an interrupted `unshare` too, but cannot mend the aliases of the member who began it.
