# Emptying an owner's trash deleted the files in a colleague's folder

**Found by:** an independent tester of the synced folder.

**How it showed:** Kim removed a shared directory. Sam's folder went on saving into her trash, and said that all was synced. When she emptied the trash, his folder deleted every file, also his new ones.

**Cause:** A removal changes only the parent's row, which he cannot read. Freeing a tree first discards its names, which looks like ordinary deletions.

**Fix:** A notice in the directory's header (`removal/notices.py`): in each shared directory once its tree is in the trash, and in any directory by the save that discards its names. A folder leaves a link or top with that notice alone, and says why. A first version had one kind of notice. A restore that lost a race with the emptying would have lifted it, so there are two (`model/removal_notices.py`).

**Cost:** Header section 146. A removal saves each shared directory once, and a restore reads the tree's directories twice. A remover that dies first, or one of 0.6.0, tells nobody until the tree is freed; the files stay even then. Nor is someone told at once who noted the read cap of a directory inside a share. A device of 0.6.0 that frees the tree gives no notice at all, and one that restores it leaves the notice until its cap is asked for again.

**Test:** `tests/sync/test_last_copy.py`, the first four tests.
