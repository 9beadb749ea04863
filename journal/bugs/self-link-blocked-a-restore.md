# A link that lay in its own target blocked restores

**Found by** an independent tester of the clients.

**Seen.** After `ln p p/top` and a removal or move of the link, no tree above it could be restored, even with `--partial`.

**Cause.** Its way back was refused as a move into itself.

**Fix.** A link makes no ring, so a restore puts it where it was. A member's own move is still refused, by its path. A first fix covered only the trash.

**Test.** `versions/test_removed_files.py::test_a_link_that_lay_in_its_own_target_is_restored`.
