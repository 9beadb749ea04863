# Disks that were put back counted as old, and files stayed unavailable (open in the first era)

**Found by** a second independent tester of the servers' fixes.

**How it showed.**

1. Seven disks were missing and a new era had begun. One of the three others failed to mount once and was put back. When four of the seven returned, every old file stayed unavailable. With four such failures, all ten disks were not enough.
2. Four disks failed to mount, and 15 s later four more. 32 saves were confirmed, and all eight disks were put back. All 48 files were unavailable, and the 32 had two shares each: the rest had stayed in the substitute folders. `status` said that nothing would be lost.

**Cause.** An [attempt to spare replaced disks the copying](replaced-disks-pass-for-substitutes.md) made a substitute log nothing unless a new era had begun since its disk went missing.
That disk then counted as old, although it reached further back than its substitute, and it took in none of the substitute's shares.

**Fix.** The attempt is undone. In any era but the first, every substitute logs and carries.

**What is left.** The second case still happens [in a group's first era](no-way-back-to-substitutes.md).

**Tests.** In `tests/simulation/test_carried_shares.py`: `test_a_survivor_that_fails_to_mount_in_the_new_era_still_counts_for_old_files` and `test_a_save_outlasts_the_return_of_disks_that_went_missing_in_two_waves_in_a_later_era`.
