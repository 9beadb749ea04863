# A file that was linked out of a removed tree skipped the trash

**Found by:** an independent tester of the fixes to names.

**How it showed:** Its only name in use could not be restored.

**Cause:** `ln` marked both names as in use, and a directory does not know that it is removed.

**Fix:** An `ln` between two roots, or through a link, then reads the member's trees, and takes the mark off what lies in a trash.

**Cost:** Such an `ln` reads all of the member's directories.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_also_if_the_link_was_made_through_an_alias_of_a_removed_tree`. The
case that first showed it passes on real processes.
