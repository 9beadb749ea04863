# Files that a full disk had refused took its room for deletions

**Found by** the fix for [K31](power-cut-hid-a-lost-save.md), which turned `test_full_disks_take_the_deletion_of_a_file_that_they_had_no_room_for` red.
That test had passed by luck. Without K31's fix, the deletion ended with an unknown outcome on 7 of 12 seeds.

**Cause.** Repair told a full server of each file that it had refused, and it recorded a doubt and a case for each. After about twenty, the catalog had taken all the ballast, and the store waited for room for good.

**Fix.** A server with no room takes no hearsay of a file that it has nothing of. All 12 runs then pass, half of them with content, and at least two fifths of the ballast are left.

**A wrong guess.** The refusal said "no room for the base", so deletions were first sent without one. That cured nothing.

**Cost.** A full holder does not count among the seven that must know an unfinished first version before a read shows it.

**Test:** `test_files_that_full_disks_have_refused_take_none_of_the_room_for_deletions` in `tests/simulation/test_full_disks.py`.
