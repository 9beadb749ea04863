# `revoke` from a backup missed a member who had been invited anew

**Found by** an independent tester of the operator's tools.

**How it showed.** After a succession, `coop code NAME --anew` was run and the keeper then went on from a backup. `revoke` and `publish` succeeded, and the member went on saving.

**Cause.** The new id is only in that folder's list of members, so the backup revoked the former keeper's id alone. No roster has the list, so `catch-up` could not help.

**Fix.** The new id follows from the name, so `revoke` bars both, and `reinstate` lifts both.

**Found by a tester of the fix.** After a `reinstate` by 0.6.0, which lifts one id, `code --anew` printed a code that was revoked. It now refuses, and `reinstate` lifts the other. `catch-up` names the member for either id.

**The same mistake elsewhere.** The backup's `rekey` went to the old id, so a lost device went on working. Its `list` called a member revoked who could save, and `reinstate` would have let the old id back in.
Now `rekey` gives both ids a new key. A copy that signs a roster for `--anew` or `reinstate` also signs the quota of the id that it lists, and any copy that finds a quota for the new id of a revoked member lists that id.

That also mends a `code --anew` that is killed between the roster and the list: a repeat used to be refused as for a revoked member. A repeat now also says to publish.

**Rejected.** Taking "only the old id is revoked" for proof: release 0.6.0's `revoke` looks the same, and `code` would let that member back in. Giving `quota` to both ids: it would spoil the proof, and halve the room for quotas.

**Cost.** Revoking a former keeper's member takes 68 bytes of the roster, not 34, and `rekey` twice as much too. One who is invited anew after a `rekey` signs as "NAME (unverified)", as all who have a device key do.

**What is left.** For a member who never enrolled, `--anew` signs nothing, so the backup cannot know of it. Its `quota` goes to the old id. Its `rekey` shuts the devices out, but they refuse the code as another member's; `coop rekey NAME --id ID` then works.
An independent tester found the mirror image, which also has an expected failure and no attempt: the copy that ran `--anew` has forgotten the old id, so its `revoke` misses devices that the backup's `rekey` has let in.

**A test that was replaced.** The expected failure for `list` had a roster with no succession, where the fix is off, so its old body still fails. The test on real processes has its case, with a real succession. The two remaining expected failures use that same roster, and may need a real one to show a fix.

**Tests.** `tests/keepers/test_namesakes.py::test_a_member_whom_another_copy_has_invited_anew_is_revoked_too` and those after it, and on real processes `tests/keepers/test_cut_off.py::test_a_backup_finds_the_members_whom_the_lost_folder_has_invited_anew`
