# The version that a save returned could hold another device's edit

Found by an independent tester of saving.

**How it showed.** An editor that passed each returned version to its next `if_version` overwrote four to six confirmed appends in
25 s.

**Cause.** A rival had built on the edit before it was confirmed. The saver then confirmed it with an empty version on top of the
rival's, and returned that one.

**Fix.** The confirming version says that it only repeats its base. It is returned if the last change is the edit's own, and
otherwise the version that carried the edit is. WebDAV's ETag, `append --json` and the synced folder use that result. Two more
ways to the same loss are closed. No later edit shares the version of an `update` or of a truncation to nothing. A repeated `once`
edit names the current version only if that is its own, which the record now shows by keeping the version's number where an append
keeps its offset.

**Cost.** Calls of `update` that are made together no longer share a version.

**Test.** `tests/simulation/test_own_outcomes.py`: the first three. `test_once.py` had asserted that every repeat returns the
current version, which was this bug. The history's recorder notes the confirming version, as it did before.
