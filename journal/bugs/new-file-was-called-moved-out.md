# A colleague's new file was taken for one that had been moved out

**Found by** an independent tester of the upgrade.

**Seen.** While a colleague added files to a share, 2 of 10 `cap write` named one as living elsewhere. `history --forget-moved` then erased the directory's history, although nothing had ever been moved.

**Cause.** The tree was walked before its history was read. A file that came in between was in a version, and not in the walk. The check is new in this release.

**Fix.** If anything seems to live elsewhere, the tree is walked again, until a walk clears nothing more. That also covers a file that is moved within the tree, unless it dodges two walks in a row.

**Cost.** A refusal takes a second walk.

**Test.** `versions/test_former_keys.py::test_nor_does_a_file_that_is_added_meanwhile_or_cost_any_history`. The finder's script passes.
