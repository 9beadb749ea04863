# A linked share was left out of whole trees after a removal

**Found by** an independent tester, on real processes.

**How it showed.** An owner removed one person. Another, who stayed, had the share linked into `home:`, as the app does. Her `find`, `ls -r` and `link create` left out all of it and exited with 0.
`cp -r` and `check -r` said that it had been deleted. WebDAV on `home:` never followed it. One `ls home:team` cured them all, which is why no test had seen it.

**Cause.** Such a link takes the fresh key as a path from an alias passes it. Whatever lists a directory went on by the listed caps, and a link to what was deleted fails no listing.

**Fix.** Listings by path follow their links to shares, under the same rule: only in a private directory. `find` lists from its index, so it looks a dead link up by its path, and makes the index anew if that leads on.

**Cost.** A listing reads the grant of each such link in it.

**Test.** `tests/sharing/test_commands.py::test_whole_trees_include_linked_shares_after_a_removal`

## Synced folders and mounts

A folder that was stopped during the removal said "the file has been deleted" for good. It followed a link only at its first failure, and on the first way down the tree that came before the link had a path.
It now follows after the tree is built, and before the plan. A link to a shared *file* was then still taken for an ended share, and kept out, since only directories had heirs. Its entry's lineage now says so.
A mount showed such a file as empty and would not open it.

**Tests.** `test_a_folder_that_was_stopped_during_a_removal_follows_its_linked_shares` and `test_a_link_to_a_shared_file_follows`, in `tests/sharing/`.
