# `unshare` missed a file that was moved meanwhile (partly fixed)

**Found by:** an independent tester of the core.

**How it showed:** The owner moved a file up from a deep directory while `unshare` ran. That exited with 0, and the file's old caps went on reading and writing it.

**Cause:** Each directory was listed once, as it got its fresh key.

**Fix:** The tree is then searched for files and pointers that were in it at the start, and those are unshared, until two searches in a row find none.
Links that were moved are mended by the same search.

**A first fix did harm,** as an independent tester of it found. It also took every new file that had been moved or saved by renaming. A program that delivered mail
in a finished directory then made `unshare` exit with 5, and lost its open files.

**A third fix:** A file that is made under an old key after the command has begun, and is then moved to a finished directory, has an entry like that mail's.
But its first move made a register whose cap follows from the old directory, and servers remember a deleted file. The search asks for that register (`latecomers.py`).
No file is made under an old key once all are closed, so a busy tree still comes to an end.

**That did harm too,** as another independent tester found. With 500 changed directories and mail arriving, the reads outgrew the search, and the command ran for over five minutes.
They now have a limit that grows with the tree. Undoing the fix would have brought back a silent leak.

**Asking for a repeat past that limit did harm as well,** as a further tester found. With four mails a second into 100 folders, each repeat ended in the same way.
Past the limit, the command now unshares every moved file that the first two searches find, which a repeat would have done too. Whatever appears later is newer than the last old key, so it ends.
The tester's runs also showed a move whose last step dropped its register after the file was listed, which stopped the command. A name that has become the only one is now accepted.
Mail that a search found on its way, and that had moved on by its turn, stopped it too. That is now left to the next search.

**Still open:** Only the first move leaves such a trace, since later registers follow from a token that is gone. So a file that is moved into an unfinished directory
from outside, and on to a finished one, keeps its caps. So may a new file that release 0.4.0 has moved.
So does one that was made in a directory which is removed before it gets a fresh key, as the same tester found. The trace follows from that directory's key.
Its parent keeps at most the key of its trash, which is a hash of it, so only a change of format could find the trace.

**Weighed in vain:** Unsharing every file without a fresh key would end the caps of files that were made safely meanwhile, and never finish in a busy tree.
Nor would waiting until no directory has changed.

**Cost:** Past the limit, files that were safely moved in meanwhile lose their caps too. Two more reads of each directory and its trash, and one for each pair of a new file that was moved or replaced and a directory that changed before it was closed.
No save spans two directories, so a file that is moved up again during each of three passes could still slip through.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_file_that_is_moved_up_meanwhile_loses_its_caps_too` and the tests after it. The cases of a file from outside and of a removed directory are expected to fail.
