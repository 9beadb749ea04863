# `rekey --unshare` took a directory out of a colleague's tree

**Found by** an independent tester, before the option was released.

**How it showed.** A member had made a directory in a colleague's share, and had an alias only for that. After `rekey --unshare` the colleague's files in it were gone from his tree and his synced folder, with nothing in his trash.

**Cause.** A directory does not know what is above it, so `unshare ALIAS:` cannot mend a parent that no alias leads to. `rekey` ran that on every alias.

**Fix.** It unshares only the directories that were made for their aliases, which lie in no tree. Other aliases move with those trees, or are left and named.

**Cost.** Aliases from `alias add`, and those from before 0.5.0, which lack the mark, must be unshared by hand unless they lie in such a tree. A later `rekey --unshare` names them again even then, since nothing records the old list's caps. `unshare ALIAS:` by hand has the same limit as before.

**Test.** `tests/operations/test_stolen_devices.py::test_a_directory_in_a_colleagues_tree_stays_there_and_is_named`
