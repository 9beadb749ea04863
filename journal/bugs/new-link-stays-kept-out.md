# A new link was never fetched under the name of an ended share

**Found by:** an independent tester of the fix for ended shares.

**How it showed:** The member deleted the copy that was kept out, and linked the new cap under the same name. The status called that no longer shared.

**Cause:** What is kept out is remembered by its path for good, as a secret must be.

**Fix:** A last copy gives up its path once it has left that. It is still known by its identity.

**Test:** `tests/sync/test_last_copy.py`, `test_a_new_link_can_take_the_name_that_an_ended_shares_copy_has_left`.
