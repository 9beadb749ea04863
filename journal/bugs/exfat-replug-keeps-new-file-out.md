# Plugging an exFAT stick in again kept a new file out

**Found by:** an independent tester of the synced folder.

**How it showed:** After a new mount and a write to a left-out log, one of 20 new photos was never sent.

**Cause:** The log had another inode number and another time, so `Likeness`, which an earlier fix added, took it to be
rotated. The photo had got its old number.

**Fix:** In a run's first scan, a file's inode number is a likeness only if its name has the old name's stem. Its time
still is one. The first proposal ignored both, which would have sent `app.log` rotated to `app.old`.

**Cost:** On such disks, a left-out file that is written to, given a wholly different name and made anew between two
runs is now sent: it looks just like the photo. `test_known_limits.py` shows that.

**Test:** `tests/sync/test_staying_out.py`,
`test_a_new_file_that_gets_a_left_out_ones_inode_number_at_the_next_mount_is_sent` and
`test_a_file_that_is_rotated_between_two_runs_stays_out`.
