# A file's last name skipped the trash while another was being removed for good

**Found by:** an independent tester of the core.

**How it showed:** `rm -r --final` of a tree with a hard link was running, or had been stopped. A plain `rm` of the file's other name exited with 0, and the file was gone for good.

**Cause:** The link stayed marked as in use until it was freed, so the other name passed for a spare one. The fix in `bugs/last-link-skips-trash.md` covered only what goes to the trash.

**Fix:** The mark is taken off before a tree or a name is removed for good, and before a name is replaced.
A final removal that meets such an unmarked name reads the register again before it warns, since that name may have gone meanwhile.

**Cost:** `rm -r --final` reads the tree once more, so `test_a_very_deep_tree_takes_steps_in_proportion_to_its_depth` allows exactly that one read more for each directory.
Removing a hard link for good, or replacing it, takes one more save.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_a_link_whose_end_was_cut_off_makes_no_other_name_spare` and the next.
