# ZIP archives that a program does not close itself could be lost, partial or replace later saves

**Found by** independent testers of the fixes to fsspec, and by a check of the tests that went with [an undone fix](unclosed-archives-lose-members.md).

**Cause.** fsspec finishes an archive when it is collected, where nothing can be raised and the program's outcome is unknown. Its file was an ordinary one:
replaced whatever had been saved since, edited in place in mode `a`, and behind a cache shared with every other archive at that address.

**Fix.** An archive gets a file of its own kind, in `archive_files.py`. It bypasses caches, is collected on the device in both modes, and knows the version that it opened.

| The archive | Before | Now |
|---|---|---|
| Is abandoned but still held, while a retry saves a whole one | Replaced that one at exit. Behind a cache, made it invalid if any other file was open | Dropped. If another program saved, it becomes a conflict copy |
| Is behind a cache and held at a clean exit | Not saved | Saved |
| Is added to by two programs at once | One program's members were lost | The second adds its members after the first's, on the condition of that version |
| Is being added to when its program is killed | Invalid | As it was |
| Is collected on fsspec's event loop | Not saved | Saved by a thread |
| Is closed after its last member has failed | Not saved, in silence | `close` raises |
| Has a text member in mode `a` that is open at exit | That member was empty | Its text is flushed first |
| Has a member that failed inside its block | Saved with half of it | The member is left out |
| Is dropped while an exception is handled | Not saved | A conflict copy, unless the name is free or the exception is clearly unrelated |

A script ran 288 combinations of writer, cache, mode and outcome on real processes, before and after, and an earlier tester's 81 plain uses.

**Cost.** Opening an archive reads the file's version. New members in mode `a` wait in a scratch file until the end. Behind a cache, a program that holds an archive and
fails in a way that cannot be seen now saves the members so far, as it does without a cache.

**Wrong guesses.**

- A plain condition on the opened version refuses the second of two archives in a loop, since the first is saved after the second has opened. A program's own archives are therefore ordered by their last members.
- An exception that comes from the event loop, or is raised again from a variable, is in a cycle with its callers' frames. That put off the archive's collection, and so its save. Looking for a missing file raised one.

**Four regressions**, which an independent tester of this fix found:

| How it showed | Fix |
|---|---|
| A program that built an archive twice, with `w` and then `a`, got both runs mixed. Its own earlier addition passed for a later save | An addition moves on the version of archives that the program has begun since |
| A whole member that a handler closed, as at `EOFError`, was left out | Only a `with` block marks a member as failed |
| Members for an archive that had been moved made a new file at the old name | An addition goes by the cap of the file that it opened |
| An archive at a bare cap was saved nowhere if the file had changed | It is saved there, as before |

**Still open.** These cannot be told from correct programs:

- An archive that is dropped after a failure between two members, or held at `sys.exit(1)`, replaces the old one. An exit handler cannot see the exit code. Saving only at a `close` made clean programs lose their archives, and was undone.
- One that is dropped in an unrelated handler looks like one that the handler gives up, so it does not get the name.
- A member that is closed by a call during a failure, as by pandas, is kept as far as it got.
- A save at collection cannot raise its failure.

**Test.** `tests/members/test_fsspec_known_limits.py`, where the open cases are expected to fail.

An independent tester found that adding at once dropped a comment that the program had set, which `test_a_new_comment_outlasts_adding_at_once` shows and the merge now keeps.
Another found that a failed member is still kept if a compressor or an opener's text wrapper closes it. Those close it by a call, as pandas does, and have an expected failure.
