# A `join` or `coop admit` that was cut off could not be repeated

**Found by** an independent tester of the operator's tools, who killed them at each write.

**How it showed.** `join` had written the keys, and a repeat said "already joined". The member had no `home:`, was not told to keep a recovery code, and the invitation still counted as unused.
`admit` had signed the roster, and a repeat said that two servers would have one name. There was no invitation.

**Cause.** Each took its first write for the whole of its work.

**Fix.** `join` with the same invitation goes on if the member has no alias. `admit` of the very same server goes on if its invitation is missing, as it did for a table.

**A bug that it bred,** found by an independent tester: the repeat skipped the check for a used invitation, and so gave a second, empty `home:` to a member who had joined elsewhere meanwhile. It now checks, unless its own list of aliases exists.

**Checked** with ten real kills of `join` after it had written the keys: after a repeat, each member could save under `home:`.

**Tests.** `test_a_repeated_join_makes_the_members_home` and `test_a_repeated_admit_writes_the_invitation` in `tests/keepers/test_cut_off.py`
