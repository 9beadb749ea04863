# A cap outlived `unshare` if its file had been deleted by cap

**Found by** an independent tester of names.

**Seen.** It opened the next file that was renamed to that name.

**Cause.** The pointer lived on, and `unshare` passed over a dead name.

**Fix.** `unshare` deletes a dead name's pointers, and `rm CAP` the pointer that it went through. `put` and `cp`, which refused such a name, now give it a new file.

**Test.** `members/test_namesakes.py::test_the_cap_of_a_deleted_file_does_not_open_the_next_of_its_name`, and the test after it.
