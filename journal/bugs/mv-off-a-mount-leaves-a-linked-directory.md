# `mv` off a mount leaves a linked directory behind (open)

Found as a lead by an independent tester of the clients. Bob linked `t/photos`, and Ann moved `t` from her mount to a local disk. `mv` exited with 0, and the copy had only a dangling symlink. Her name for the directory was in the trash, and `trash restore t` brought back all of it. Bob's name keeps it alive after that expires.

**Cause.** A mount shows a directory with several names as a symlink under each, so that `rm -r` of one does not empty the others.

**Tried: showing the first name as a directory.** The move is then whole. But on real processes `rm -r` of the tree left the other name empty, and so would `mv`. The loss only goes to a member who has done nothing. A mount cannot tell a program that copies from one that removes.

**Test.** `tests/mount/test_trash.py`, `test_a_tree_that_is_moved_off_the_mount_includes_a_directory_with_another_name`, expected to fail.
