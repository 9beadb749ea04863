# A partial restore or `mkdir -p` said that no name had changed

**Found by:** an independent tester, as a lead.

**How it showed:** They exited 2, 3 or 4 after making some names.

**Cause:** Neither counted its earlier steps.

**Fix:** Both report an unknown outcome once a name has changed.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_a_restore_that_changes_only_some_names_does_not_say_that_none_changed` and the
next.
