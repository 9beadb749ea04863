# `git add` stored a colleague's new text, cut to the old size

Found by an independent tester of the clients, with no fault. Python's `tarfile` does the same.

**Cause.** `stat` may be 1 s old, as the manual says, and an open gets the newest version. These programs read as many bytes as `stat` gave. The file on the grid is right.

**The attempt.** Every lookup of a file asked the grid. That ended the case, and was not kept: it also ends asking ahead, so a walk waits for one round trip for each file.
On loopback, `ls -l` of 150 files took 2.2 s against 0.3, and `git status` 1.1 to 1.4 s against 0.3 to 0.5. At 80 ms, 1,000 files would take 80 s.
It narrows the gap and cannot close it: a save between the `stat` and the open cuts the file in the same way, as on a local disk.

**Other ways.** The mount cannot tell a lookup for `stat` from one for an open. So giving the open the old version, or failing it, would also hit a program that only tests whether the file exists.

**Fix.** We took the attempt after all, since a cut file is worse than a slow walk. The asking ahead for files is deleted, and so is the special case for git's lock files.

A directory that had just been swapped still gave the old file's size. Failing that lookup with `ESTALE` did nothing: the kernel takes it for a lost name, and asks again in the same directory. The request for attributes that follows is failed instead, and the kernel then walks the whole path again.

**Cost.** A round trip for each `stat` of a file. [The manual](../../docs/mount.md#speed) has the figures.

**Test.** `mount/test_two_devices.py::test_the_size_from_stat_is_that_of_the_content_that_an_open_then_gets`. It had been deleted as an expected failure.
