# A second `rekey --unshare` gave a false all-clear

**Found by** an independent tester of the fix for [the first false all-clear](rekey-gave-a-false-all-clear.md), which bred it.

**How it showed.** The first run named a colleague's directory. The member moved her folder from there to `home:`, removed the alias and repeated the command. It gave the all-clear, and the stolen cap read what she saved in that folder.
A link or an alias to the folder, in place of the move, did the same.

**Cause.** A tree that had been unshared once was trusted whatever had come into it, and any alias or link that the first run had not seen was taken for safe.

**Fix.** The device notes all that a tree holds when it is unshared, and a later run names the tree if it holds anything else. Newer aliases and links are named while any cap that the thief knew still opens something.

**Not chosen.** Unsharing such a tree again unasked would erase the history that it has gained. A list of what the thief could reach misses files that are made in the open tree afterwards.

**Cost.** No row says whether its file was made there or moved in, so a tree with only new files is named too.

**What is left.** What leaves a shared directory [keeps its caps](moved-out-of-a-share-stays-open.md). The command cannot see that for a file that went to a tree which it did not unshare itself, once the shared directory is closed.

**Test.** `tests/operations/test_stolen_devices.py::test_a_second_run_gives_no_all_clear_for_what_has_come_from_an_open_tree`

## A folder that went there and came back

It had a key that the first run had noted, so it passed. An entry now counts the moves that may have left a share, and an unsharing clears that count. So a tree that holds such an entry is named too.
A move out of any alias but `home:`, or one by 0.6.0, counts as such a move, and so costs another `unshare`.
An independent tester then showed that a link in the open tree, since removed, does the same. So a cap that was given out counts too, and any hard link, since no row says where a file's other names have been.
So does the cap of the tree's top. Two older tests asked for that between the runs, to see that the tree was not unshared again, and now compare its version.

**Tests.** `test_a_second_run_gives_no_all_clear_for_a_folder_that_has_visited_an_open_tree`, and the one after it.
