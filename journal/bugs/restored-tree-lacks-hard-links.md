# A restored tree lacks its hard links

Found by an independent tester of the clients. On a mount, after `git clone repo work; rm -r repo work`, `trash restore repo` exited with 0, and the repository had no objects. They come back with `work`.

**Cause.** A mount sees one `unlink` at a time, and a hard link that is not the last skips the trash. Nothing is left to restore or to warn of.

**Tried: keeping every name.** On real processes that mends the case, and breaks plain use. After `ln a b; rm a`, `b` had two links, `unshare` refused it, and after `sed -i` the file's cap went on showing the old text. Each would last 30 days.

**Ruled out without building.** An uncounted link in the trash would be restored by 0.4.0 as a mere link, which dies when the last real name expires: a loud gap would become a silent loss. A copy under a fresh key would make the removal of a `cp -al` snapshot upload all of it. A new kind of entry changes the format.

`docs/members.md` said that anything removed "in any way" is kept. It now lists the exceptions.

**Test.** `tests/members/test_known_limits.py`, `test_a_tree_that_was_removed_name_by_name_comes_back_with_its_hard_links`, expected to fail.

**Later.** Release 0.6.0 [removes the cause](../trash-decides-late.md), and with it the expected failures above.
