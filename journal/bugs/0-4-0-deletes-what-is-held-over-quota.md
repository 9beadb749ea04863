# A device of 0.4.0 deletes what was removed far over quota

**Found by:** an independent tester of the operator's tools.

**How it showed:** A member whose quota had been lowered removed a file on an upgraded device, and `trash list` showed it. An `ls` on their other device, which ran 0.4.0, deleted it for good.

**Cause:** Over 1 MB past the quota there is no room for a trash, so the name stays in a held row. Release 0.4.0 files every such row that it reads.
If that is refused for room, it deletes its own member's files, as it does for its own `rm`.

| Weighed | Why not |
|---|---|
| A row that 0.4.0 does not take for a removal | It is a new format, and that release's `tidy` frees such a row |
| Letting a trash pass the quota without limit | Servers cannot tell a trash from any other file |
| Refusing the removal | The member could then not tidy up through a mount or a synced folder, which have no final removal |

So in 0.5.0 only the old release's own code could have changed it.

**Fix, in 0.6.0:** The removal moves the directory to [format 3](../directory-format-3.md), which older releases refuse.

**Test:** `tests/members/test_directory_format.py`, `test_an_earlier_release_cannot_see_the_row_of_a_removal_far_over_quota`.
