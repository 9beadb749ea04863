# Files that a full disk had refused took its room for deletions

**Found by** the fix for [K31](power-cut-hid-a-lost-save.md), which turned `test_full_disks_take_the_deletion_of_a_file_that_they_had_no_room_for` red.
That test had passed by luck. Without K31's fix, the deletion ended with an unknown outcome on 7 of 12 seeds.

**Cause.** Repair told a full server of each file that it had refused, and it recorded a doubt and a case for each. After about twenty, the catalog had taken all the ballast, and the store waited for room for good.

**Fix.** A server with no room takes no hearsay of a file that it has nothing of, if the version is saved or seven hold it. All 12 runs then pass, half of them with content, and at least two fifths of the ballast are left.

**A wrong guess.** The refusal said "no room for the base", so deletions were first sent without one. That cured nothing.

On real processes, 300 new files left 98 kB or more of 131, and `rm` exited with 0. Before, they left none, and it exited with 5.

**A bug in the first fix.** It took no such hearsay at all. An independent tester filled four disks, and a new trash that only six could take was then unreadable.

**Left.** Many first versions that only four to six can take [also used the ballast up](catalog-used-up-the-ballast.md). Such a trash can be read but not saved, so its commands fail, as they did before: `test_what_is_removed_while_four_disks_are_filled_can_be_restored` is an expected failure.

**Tests:** `test_files_that_full_disks_have_refused_take_none_of_the_room_for_deletions` and the one before it, in `tests/simulation/test_full_disks.py`.
