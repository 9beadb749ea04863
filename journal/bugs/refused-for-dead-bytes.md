# A new file was refused on a grid that held no file

Found by an independent tester of disks.

**How it showed.** A `put` straight after an `rm` of the same size exited 4.

**Cause.** Growth met the reserve, which counted dead bytes as used, and never waited for the cleaner.

**Fix.** Growth that would reach the reserve first has the store free what is dead.

**Test.** `tests/simulation/test_room_on_disks.py`: `test_a_new_file_waits_for_the_room_of_a_deleted_one`.
