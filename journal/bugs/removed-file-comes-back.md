# A file that was removed during the mount's own save came back as a conflict copy

Found by an independent tester of the clients, in 7 of 90 tries, with no fault.

**Cause.** The removal notes the file's number, and any later version is kept, since it may be another device's. A save of the mount's own that was on its way landed after that.

**Fix.** Removing or replacing an open file waits for its save, and keeps further ones out until the file is known to have ended.

**A first fix did harm,** as a second tester found. It waited for a save of any length, and the kernel locks the directory meanwhile, so `rm` of a large upload held up every other use of it.
The wait now ends after 2 s.

**Still open.** After a longer save the file can come back as before. If that save is the file's first and it is being replaced, later appends to it can reach its successor. The first has an expected failure.
A third tester found that the bound does not help `mv` over such a file. The rename still waits for the save, and then copies it to a conflict copy: with 400 MB the directory was held up for 12.5 s, against 4.9 s with no bound.
If the copy has no room, `mv` says so although it has renamed. Nothing is lost.

**Test.** `tests/mount/test_open_files.py`: `test_a_file_does_not_come_back_if_it_goes_during_this_mounts_own_save`.
