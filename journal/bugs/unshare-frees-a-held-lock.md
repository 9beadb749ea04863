# `unshare` let a second device take a lock that was held

**Found by** an independent tester of the clients. Two mounts counted up under `flock d/lock`, and `d` was unshared during the first one's turn. Both jobs exited with 0, and the count was 1. 0.6.0 does the same.

**Cause.** A lease's key follows from its file's, so the copy had a free lease. The old holder did learn that its lease had gone, but it refused changes only under the directory's old key.

**Fix.** If the old lease may be held, it and the copy's become nobody's before the file is closed, and again afterwards. So others wait one term. The holder knows its lock's directory by its path too, and its changes there fail with `ESTALE`.
`unshare` does not wait for the lock, or a colleague could hold it off for ever.

**A bug of the first fix.** It took a lease that "may be on lost disks" for held. In a group that had once lost seven disks, every unshared file's first lock then waited 15 s, as a second tester found.
`test_unshare_gives_a_file_that_was_never_locked_no_lease` shows that.

**Cost.** Two more reads for each file that is unshared. The first lock afterwards waits 15 s if the file was locked at the time.
A holder on 0.6.0 still goes on under a new directory key.

**Tests.** `mount/test_locked_content.py::test_a_lock_that_unshare_has_ended_guards_no_change_once_another_device_has_it`, and the next. The first fails without either half of the fix.
