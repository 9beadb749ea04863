# One `git push` to a repository on a mount replaced another

Found by an independent tester of the clients, with two mounts and no fault. Both pushes exited with 0.

**Cause.** Under its lock file, git asks only `stat` whether `packed-refs` has changed. The mount's answer could be 1 s old, so git missed a colleague's `pack-refs`, and took the branch for unmoved.

**Fix.** Making a file whose name ends in `lock` has the mount doubt what it remembers of that directory's files, and of those in the directories above. The second push is now refused.

**Cost.** On loopback a small `git commit` on a mount took 2.9 to 3.0 s against 2.5 to 2.6, in one run on a busy machine.

**Test.** `tests/mount/test_two_devices.py`: `test_stat_is_current_for_a_program_that_has_just_made_a_lock_file`, which fails without the fix.
