# A file's last name in use skipped the trash

**Found by:** an independent tester of names and the trash.

**How it showed:** With another hard link in a removed tree, the name could not be restored.

**Cause:** Names in the trash stayed marked as in use in the register.

**Fix:** The mark is taken off before a name, or the tree that holds it, goes to the trash.

**Cost:** `rm -r` reads every directory of the tree first: a round trip for each level, where it was one in all.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_the_last_name_in_use_goes_to_the_trash_though_another_lies_there`. The
case that first showed it passes on real processes.
