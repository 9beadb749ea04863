# A restore filled files and directories whose keys others had

The files were a known issue, and an independent tester found the directories.

**Cause.** A younger file that was moved over another passed for an editor's save. A directory came back from a share with its keys.

**Fix.** A file that brings caps of its own gets section 155, and a restore by cap or link refuses to put older files' content into it. What leaves a share is noted as given. A directory that leaves one and is to gain anything is made anew.
That made a repeated restore match the originals in the trash, so copies in their places are now matched from the top down.

**Still open.** A move by 0.6.0, a mount or a synced folder leaves no note. Nor are the caps that `create()` and `mkdir()` return noted; nothing was tried for those.
A forged `was` gains the writer of a noted share nothing, as a test shows.

**Tests.** `versions/test_former_keys.py`.
