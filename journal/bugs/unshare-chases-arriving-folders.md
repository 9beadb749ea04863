# `unshare` does not finish while whole folders keep arriving (open)

Found by an independent tester of the fix for steady mail. With four folders a second moved into a tree of 150, `unshare` ran for 170 s, ended the caps of most folders that had arrived safely, and exited with 5. Before that fix it exited with 5 after 60 s. Nothing was lost.

**Cause.** Past its limit of reads, `unshare` treats what it cannot trace as old. Each such folder that it closes starts its searches anew, and those find more folders.

**Not attempted.** Searching no more after closing such a folder would miss a file that has left it meanwhile, and that would leak in silence. The refusal is loud.

**Test.** `tests/members/test_unfinished_unsharing.py`: `test_and_though_whole_folders_do`, an expected failure.
