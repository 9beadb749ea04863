# Open: `rm` of a name fails while another program has filled four of the directory's disks

Found by an earlier check of full disks.

**How it showed.** It exits 5. Deleting a file by its cap works.

**Cause.** Removing a name saves the directory, which brings records. The ballast is given up only for headers and checkpoints.

**Fix.** None yet.

**Tried or weighed in vain.** Weighed, and not built: servers cannot tell a directory's save from any other small one, so letting
those into the ballast would use it up at once.

**Test.** `tests/simulation/test_room_on_disks.py`: `test_a_name_can_be_removed_while_another_program_has_filled_four_disks`, an
expected failure.
