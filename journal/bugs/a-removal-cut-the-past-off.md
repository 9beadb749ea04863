# After a removal, restores failed or ended the share

**Found by** an independent tester of sharing, and a reviewer of 0.8.0.

**Seen.** Colleagues were told that no earlier time existed, and no subfolder could be restored. After seven removals, or one and an editor's save, a restore sent the share to the trash and cut everybody off. One by the owner's alias turned that alias to a new directory. `find` missed what was saved through an alias.

**Cause.** A restore matched old entries with present ones by `was`, which holds six keys and mixes a file's with its name's. A directory's past ended at its present key.

**Fix.** Entries keep [lasting ids](../one-file-through-fresh-keys.md), and a past goes on under the old keys.

**Cost.** About 55 bytes in each row with a fresh key.

**Test.** `sharing/test_lasting_ids.py`.
