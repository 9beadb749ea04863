# `rekey --unshare` failed over aliases that were safe

**Found by** an independent tester, before the option was released.

**How it showed.** Every run said that the lost device still knew a read-only alias, although that had a fresh cap. An alias of a deleted directory did the same.

**Cause.** An alias that sorted before its tree's was tried first, and its refusal was kept after it had moved with the tree.

**Fix.** Such aliases are no longer tried. At the end one is named only if it still has its old cap and its file is not deleted.

**Cost.** One read for each alias that is left.

**Test.** `tests/operations/test_stolen_devices.py::test_aliases_that_moved_with_their_tree_or_lead_to_nothing_are_not_named`
