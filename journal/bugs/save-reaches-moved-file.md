# One save can reach a file that has just been moved out of the directory (K22)

**Found by:** a review of the synced folder's checks.

**How it showed:** The folder checks the file's names, a colleague moves it out, and the save then changes it in its new place.

**Cause:** The name and the content are in different files, on different servers. A server accepts a save by the file's own
key and version, and a move changes neither.

**Attempt, since undone:** The mover saves the file unchanged between its marks and its verdict. The folder checks the names inside its save, which starts again after any other, and first settles a move that is open. So a save either precedes the mover's, or sees the mark. The unchanged version fails no `if_version`, which had been the reason not to try. A first version lost the check for new hard links, which raised only once, while a save that is called off asks again.

The move of a directory above the file is not covered, and the folder cannot cover it: whatever it reads last, the move can follow, and the file's holders then get the same messages. So the mover would have to save every file of the tree, at each move. Nor is a mover of 0.6.0 covered. The folder checks again afterwards, so the edit also stays in the directory.

**Cost:** One more save for each file that is moved between directories, and a longer wait if it is out of reach. The folder's check no longer overlaps its claim.

**Undone, and open again.** The mover's save cost two more round trips, failed the test that a rename needs no room, and charged the mover for a revoked member's file. An independent tester of it also found that it changed a file's shown author and ended listed version ids. The tests of that fix went with it.

**Test:** `tests/sync/test_limits.py`, `test_no_save_follows_a_file_that_is_moved_out_after_the_last_check`, is expected to fail.
