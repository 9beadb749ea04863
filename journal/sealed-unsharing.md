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
