# Four ways in which a link stopped being synced

**Found by:** independent testers of the synced folder and of sharing.

**How it showed:** A link that was renamed to a name just given up became a private copy. A link to its parent stopped it. A write link that replaced a read link stayed read-only, and the reverse went on writing. What was deleted from a read-only link never came back.

**Cause:** In turn: it passed for removed while the name was being vacated; the winner of two names went by the alphabet; listings were kept by index, whatever cap had read them; the deletion was sent for ever.

**Fix:** A link is removed only once its directory is nowhere in the folder. A directory stays under the link that has it in the record. A listing notes its cap. A deletion under a read cap is forgotten.

**Cost:** None.

**Test:** `tests/sync/test_links.py`. One older test there asserted the stall by its exit code, and was changed.
