# A tree whose removal had paused came back in part, in silence

**Found by** the trial `folder/restore-after-pause-is-partial`: 370 of 400 files after a sleep of 310 s, with exit code 0. The rest would have expired.

**Cause.** A tree that was removed name by name was restored back to the first pause of 5 minutes. That guess also failed the other way. On a mount, we committed a merge, removed the repository and restored it.
`MERGE_HEAD` was back, and git said "you are still merging".

| One rule in its place | Verdict |
|---|---|
| Restore the last of every name | Revives a month of lock files, journals and `MERGE_HEAD`s |
| Restore what went since the directory last gained a name | No clock, but the last file to be made and removed is typically such a lock or journal |
| Restore what the same process removed | A file manager or a WebDAV server lives for weeks |
| The remover notes when it began (**chosen**) | A synced folder knows. A mount takes the moment at which the removing process listed the directory |

The first three were ruled out by these examples, and not built. A first form went on from the noted moment to the first pause, and still brought `MERGE_HEAD` back.

**What is left of the guess.** `rm d/*; rmdir d` is two commands, and nothing but time tells it from `rm d/draft` last week and `rmdir d` today. There the pause still chooses.
But it no longer decides anything in silence or for good: every restore names what it leaves, and `trash restore --all` brings that back. That also undoes an `rm -r` that was stopped before it reached the top.

**Tests.** `test_a_restore_undoes_just_the_command_that_removed_the_tree` in `tests/mount/test_trash.py`, and `TestPauses` in `tests/members/test_keeping_every_name.py`.
