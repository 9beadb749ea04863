# A restored directory had a new key, which shut every colleague out

**Found by** the trial `folder/restore-ends-sharing`. The restore exited with 0, and a colleague's alias was dead for good.

**Cause.** `rmdir` deleted the directory, so that a racing `touch` could not succeed too. Only its trash was kept, and a restore made a new directory.

| Option | Verdict |
|---|---|
| Have a synced folder remove a tree in one step | Done as well, but a mount sees only single calls |
| Keep only directories whose cap was asked for | A guess: any reader of the parent has the cap |
| Move an empty directory to the trash like a file | `rmdir` and a racing `touch` would both succeed, and the file would be out of sight for 30 days |
| Replace the deletion by a save that marks the directory (**chosen**) | The same save decides the same race, and it can be undone |

A restore fills the directory while it is still in the trash, and moves it last. So a repeat still finds it, and others see the tree appear whole.

**Restoring one file first still ended the sharing,** as the trial `names/restore-takes-live-files` showed. It made a new parent, into which the rest was later merged. Bringing back the original parent without
its other names would have a restore remove names, which races with a second restore. So a directory whose cap was handed out comes back whole, and the restore says so.

**The model** (`model/closing.py`, 1,123 states) showed a race that had been suspected from the code, after 515 states. One remover gives up and takes the note off the entry, while a second, relying on that note, marks the directory.
It then has its name and refuses new ones. In 0.5.0 the same order would leave a name of a deleted directory. A remover that gives up now saves the directory first.

**Cost.** An emptied directory keeps its few kilobytes for 30 days. If its name has been taken by another directory, its names are merged into that one, and the restore says that the cap differs, if it was ever asked for.

**Tests.** `TestEmptiedDirectories` in `tests/members/test_keeping_every_name.py`.
