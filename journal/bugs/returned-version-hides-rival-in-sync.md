# A synced folder took a colleague's edit for its own save

Found by an independent tester of saving.

**How it showed.** The folder said "all synced" without the colleague's answer, and its next save removed that from the grid.

**Cause.** It recorded the version that its save returned: see
[bugs/returned-version-hides-rival.md](returned-version-hides-rival.md).

**Fix.** The saver's fix. The folder needed no change.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_a_save_that_a_rival_built_on_returns_its_own_version`, which tries
`last_change` too.
