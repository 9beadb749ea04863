# A cooperative's folder on a USB stick signed one roster and no more

**Found by** an independent tester of the operator's tools.

**How it showed.** On exFAT, or in a copy that had lost its modes, `coop rekey`, `revoke`, `retire` and `quota` exited 2: "earlier is open to other users and not empty". A stolen device could not be shut out.

**Cause.** `earlier/` was made by the function that guards a folder which a user names. So was `invitations/`, which failed `admit` and `recall` after they had signed.

**Fix.** Both are made private when they are new, and otherwise used as they are. Each file in them is still written private, and the cooperative's key lies beside them anyway.

**Test.** `tests/operations/test_rival_rosters.py`: `test_a_copy_that_has_lost_its_modes_goes_on_signing`.
