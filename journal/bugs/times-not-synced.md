# A synced folder did not sync directories' times, or a change of time alone

**Found by:** an audit of the manual, and an independent tester of the clients.

**How it showed:** After `touch -d 2001-01-01 f`, or `cp -a` of a tree, the other folder had other times, though the manual
said that files and directories are synced with theirs.

**Cause:** A time was sent only with a file's content.

**Fix:** The record has each side's time for each path, and a side that has changed is followed. A directory's time goes
only when it is new or was set, after all under it. Sending each change of it would add a save of its parent to every
editor's save, and two folders would pass each other the times of their own fetches.

**Cost:** One more save for each new directory, and one for each `touch`. `touch` with no date on a directory looks like a
name that came and went, and is not sent.

**Test:** `tests/sync/test_times.py`.
