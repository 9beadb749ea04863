# A restore filled files and directories whose keys others had

The files were a known issue, and an independent tester found the directories.

**Cause.** A younger file that was moved over another passed for an editor's save. A directory came back from a share with its keys.

**Fix.** A file that brings caps of its own gets section 155, and a restore by cap or link refuses to put older files' content into it. What leaves a share is noted as given. A directory that leaves one and is to gain anything is made anew.
That made a repeated restore match the originals in the trash, so copies in their places are now matched from the top down.

**Moves that left no note.** An independent tester showed that those of 0.6.0 did not, and mounts and synced folders did not either.
Every release counts an entry's moves. So the entry now also counts those that are known to have left no share, and any other move makes its key count as known. A caller that says nothing is thus safe.
The cost falls on a file that was saved by renaming, if 0.6.0 has since moved it between directories or out of the trash, or if it came from a directory that 0.6.0 has moved. It is restored under new caps, and the old ones stay with the later content. Nothing is restored into a newer directory that 0.6.0 has moved.
A first version also counted whatever came out of any removed directory, as an independent tester showed.

**Still open.** If 0.6.0 itself moves such a file over another, nothing marks its header, and a restore by cap has no entry to ask. Refusing all of those would refuse every file that an editor saved under 0.6.0.
The caps that `create()` and `mkdir()` return are not noted. Noting them all was tried, and failed eight of 180 nearby tests: every save by renaming then brought caps of its own, so it could not be restored by cap, and the trash merged into no directory that a program had made.
Nor would it be enough, since `open()`, `entry()` and each listing show the same caps.
A forged `was` gains the writer of a noted share nothing, as a test shows.

**Tests.** `versions/test_former_keys.py`.
