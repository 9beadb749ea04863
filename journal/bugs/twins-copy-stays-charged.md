# Open: a twin's copy stays charged if its save dies (K75)

**How it shows.** A save copies a displaced twin to a file of its own, and dies. A late notice then decides the twins, so no later save lists the copy, and deleting the file does not free it.

**Cause.** The copy's key follows from the twin's id. The notice makes every holder forget that id, and the only device that knew it is dead.
Listing the copy before making it would not do: that save is what makes the holders drop the twin.

**Attempt.** Before copying, a save appended the name to a further file, whose key follows from the file's own. Every deletion read that file, and freed what it listed.
The expected failure passed, and two tests in `test_kept_conflicts.py` broke. A name could no longer be removed at a full quota, and a save failed as "deleted" after the conflicts had been cleared.

Both could probably be mended. It stays out because nothing tells a deletion whether such a file exists. So every deletion would ask a second group, and wait for it in an outage,
and every file that ever had a conflict would be charged for one more. The bug takes a copied device, a death and a late notice together, and costs only space.

**Test.** `tests/simulation/test_kept_conflicts.py`: `test_a_copy_is_freed_with_its_file_although_a_late_notice_made_it_needless`, an expected failure where the save dies.
