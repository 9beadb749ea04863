# A linked share was left out of whole trees after a removal

**Found by** an independent tester, on real processes.

**How it showed.** An owner removed one person. Another, who stayed, had the share linked into `home:`, as the app does. Her `find`, `ls -r` and `link create` left out all of it and exited with 0.
`cp -r` and `check -r` said that it had been deleted. WebDAV on `home:` never followed it. One `ls home:team` cured them all, which is why no test had seen it.

**Cause.** Such a link takes the fresh key as a path from an alias passes it. Whatever lists a directory went on by the listed caps, and a link to what was deleted fails no listing.

**Fix.** Listings by path follow their links to shares, under the same rule: only in a private directory. `find` lists from its index, so it looks a dead link up by its path, and makes the index anew if that leads on.

**Cost.** A listing reads the grant of each such link in it.

**Test.** `tests/sharing/test_commands.py::test_whole_trees_include_linked_shares_after_a_removal`
