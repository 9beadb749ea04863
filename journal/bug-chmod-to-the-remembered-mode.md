# `chmod` on a mount could do nothing

Found by an independent tester of the clients. A colleague made a file 777, `chmod 644` returned 0, and it stayed 777.

**Cause.** The mount skipped a change to the mode that it remembered: for a second by name, and for as long as the file was open.

**Fix.** It asks the grid before it skips one.

**Cost.** A `chmod` that changes nothing takes a round trip.

**Test.** `tests/mount/test_open_files.py`.
