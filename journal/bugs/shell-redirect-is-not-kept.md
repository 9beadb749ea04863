# History kept an empty file in place of what `cmd > file` wrote

**Found by** an independent tester of the connectors. After a later append, a restore emptied the file.

**Cause.** A shell closes a copy of the descriptor before the command runs. That saved the empty file as the whole save, and the content followed as an edit in place.

| Option | Verdict |
|---|---|
| Do not save at that `close` | `close` could no longer report a failure |
| Mark each save as whole, and let the next drop it | Holders rely on a whole save being named by its successor |
| Mark each as whole, and keep all | A loop of commands fills the file's 1,024 versions |
| Sign one more version when the handle is released | An extra save, after the program has gone |
| **A flag for a step, which is kept unless the next is one too** | Chosen. Only writers read it: holders keep what a header names, as before |

Only the handle that last emptied or made the file sets it, and only until any other changes the file. So no step drops another program's version.
At first only another device's save ended it. An independent tester of the fix then got 101 versions from 200 commits of two SQLite connections.

**Cost.** A new flag in the header's section on history.

**With 0.6.0.** It ignores the flag, so the same member's edit within the hour dropped such a version. But it keeps any version that lists appenders, unless one was kept for a change of author in that minute. So a step lists none, in 11 bytes, and never has that mark.

**Tests.** The first two of `mount/test_written_anew.py`, and `simulation/test_older_writers.py`.
