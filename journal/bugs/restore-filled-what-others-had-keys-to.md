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

**Why no rule can tell.** Taking a cap from an entry sends nothing. So two histories, one in which the cap is passed on and one in which it is not, make the same calls and leave the same bytes on every server.
The same holds for 0.6.0's move, as far as a cap can see: only the directory's row differs from an editor's save, and a cap does not lead to that row. A restore must therefore do the same in both.
The only rule that closes either leak is to put old content under no younger key at all.

**That rule was tried** ([the patch](../patches/restoring-only-under-old-keys.patch), four lines). Both leaks closed, and 13 of 231 nearby tests failed.
No file that an editor had saved could be restored by its cap or its link. After one file had been taken from a removed tree, the rest could not follow, since the directory that the first restore made counts as younger.
Those are daily uses, so the leaks stay. Marking each private save instead would spare files saved from now on, but not those of 0.7.0, whose headers are the same as 0.6.0's. That was not built.

**Tests.** `versions/test_former_keys.py`.
