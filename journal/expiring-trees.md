# A tree expires one directory at a time, and what has changed stays

**The problem.** A removed tree was compared with its fingerprint once, and then deleted. Its caps worked until each file's own deletion, so a save could be confirmed and then deleted.
After a kill that gap lasted until someone next used the trash. A test that pauses the expiry at each step showed it. [Single files](bugs/save-during-expiry.md) were already safe.

Only the last option was built. The others were dropped on paper.

| Option | Verdict |
|---|---|
| Keep each file's judged version in memory | After a kill, half a tree matches nothing, so the rest would come back. A second session would bring it back while the first went on deleting |
| Save the versions in a file of their own first | It needs room, just when the member has none |
| Have each deletion record the version that it ended | A session that wakes late would still delete the unchanged files of a tree that had come back |
| Make every file refuse saves, compare, then delete | All or nothing, but a new state for every writer to know, and a save more for each file |
| Hand the fingerprint down | Chosen |

One edit discards all of a directory's names, and gives each row the fingerprint of what is under it. So the rule for a single file serves at every level, and anyone can go on from any step.
A survivor gets its name back, so its directory is not empty, and survives in its turn.

**What the model and the tests added.**

- A paused session could empty a directory that had since come back. It takes three rules to stop that, and `model/expiring.py` (5,908 states) fails without any one of them.
- An entry that had no room in the trash, and one from 0.5.0, had been deleted with no condition even if it was a single file. So had a file that could not be read at that moment.
- A file that is made and removed in the tree meanwhile matches its own fingerprint. So the row says up to which removal the inner trashes were judged.
- A survivor's name may have been taken. It then gets a conflict name.
- A register that was empty told each of a file's names that it was the last, so two could both keep it as their own. It now records the last.
  Doing that for directories too left rings from 0.3.0 unfreed after a kill, so it is only for files.
- At first, emptied inner trashes stayed charged: their freed rows still had fingerprints, and so looked unfinished.
- Fresh random histories found that a tree which had been unshared came back empty. The entry for its earlier trash passed for a later removal.

**Cost.** The tree is read once more. All names of a directory go in one edit, not 256 at a time. A tree that is saved to after its deletion has begun comes back with only what had changed.
In memory, by one run each on a loaded machine, 20,000 files expire in 11.9 s, from 11.3. A chain of 200 directories takes 1.2 s, from 0.2, since each level hashes all that is under it.

**Tests.** `tests/members/test_expiring_trees.py`, and `test_a_save_that_is_confirmed_while_its_file_expires_or_gives_way_is_kept` in `tests/names/test_finds.py`.
