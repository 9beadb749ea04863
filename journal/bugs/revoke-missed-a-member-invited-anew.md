# `revoke` from a backup missed a member who had been invited anew

**Found by** an independent tester of the operator's tools.

**How it showed.** After a succession, `coop code NAME --anew` was run and the keeper then went on from a backup. `revoke` and `publish` succeeded, and the member went on saving.

**Cause.** The new id is only in that folder's list of members, so the backup revoked the former keeper's id alone. No roster has the list, so `catch-up` could not help.

**Fix.** The new id follows from the name, so `revoke` bars both, and `reinstate` lifts both.

**Found by a tester of the fix.** After a `reinstate` by 0.6.0, which lifts one id, `code --anew` printed a code that was revoked. It now refuses, and `reinstate` lifts the other. `catch-up` names the member for either id.

**Cost.** Revoking a former keeper's member takes 68 bytes of the roster, not 34.

**What is left.** By the code, `quota` and `rekey` from such a backup still go to the old id. The member's device refuses that `rekey`'s code as another member's, and `coop rekey NAME --id ID` then works.
If the other copy reinstates the new id, the backup's `list` still says "revoked", of the old one, although `catch-up` has said so.

**Tests.** `tests/keepers/test_namesakes.py::test_a_member_whom_another_copy_has_invited_anew_is_revoked_too`, and the next
