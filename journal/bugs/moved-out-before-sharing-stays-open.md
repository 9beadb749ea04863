# A directory's history gave out the keys of what had left it

**Found by** an independent tester of other systems' public bug reports.

**Seen.** A colleague read and changed a file that was moved away before the sharing. A study found that a name's read cap likewise leads to a hard link that has parted from it.

**Cause.** Kept rows and pointers hold live keys.

**Fix.** `client/history/former_keys.py` finds them. `cap`, the Share page and a move or link into a share, also a synced folder's, refuse, and a mount answers `EXDEV`. `history --forget-moved` erases only the history that has such keys.

**Cost.** Giving out a directory's cap walks its tree, and reads the changed pages of each kept version. That was not timed. `GridPath.cap` can now raise, so two older tests pass `force=True` or use a private alias.

Forgetting at each move would let ransomware erase history. At first every alias but `home:` counted as a share, which refused moves between a member's own aliases.

**Test.** `test_former_keys.py` in `versions/`, `mount/` and `sync/`.
