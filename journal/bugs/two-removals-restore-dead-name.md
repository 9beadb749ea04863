# After `rm d` raced with `rm -r d`, a restore brought back a dead name

**Found by:** an independent tester of names and the trash.

**How it showed:** The restored name said that the file was deleted.

**Cause:** `rm -r` put a closing directory into the trash without stopping its deletion.

**Fix:** It stops the deletion first, as a move does.

**Cost:** None outside that race.

**Test:** `tests/members/test_sleeping_commands.py`, `test_a_directory_that_two_devices_remove_at_once_can_be_restored`. The case
that first showed it passes on real processes.
