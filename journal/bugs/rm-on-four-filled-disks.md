# `rm` of a name failed while another program had filled four of the directory's disks

**Found by** an earlier check of full disks.

**How it showed.** It exited 5. Deleting a file by its cap worked.

**Cause.** Removing a name saves the directory, which brings records. The ballast was given up only for headers and checkpoints.

**Fix.** A small edit that does not grow its file may use the ballast too, until five eighths are left. The first attempt left a quarter, and an independent
tester found that the cleaner then had no room to free what was deleted. The ballast is now also topped up sooner.

**What is left.** Servers cannot tell a directory from any other file, on purpose. So dozens to hundreds of small edits on the full
disks use that room up, and `rm` then fails as before until the other program's files are removed.

**Test.** `tests/simulation/test_room_on_disks.py`
