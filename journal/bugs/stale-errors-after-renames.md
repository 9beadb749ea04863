# Three calls failed with `ESTALE` after another device's rename

Independent testers of the clients and the connectors found them.

**A second open of a renamed file** got a kernel inode and a view of its own, so the second of the two programs to save failed. Sharing only the view had been tried,
and lost mapped writes. Now the lookup finds that the old name is gone, and moves the open inode to the new one. That takes one more round trip, once.

**`fchmod` and `futimens` after a move to another directory** had no entry to change. Nothing records where a file has gone, so the mount reads its directories
until it finds the file. That can take seconds in a large tree. It does not look inside linked directories.

**An `open` during two replacements** failed because the kernel repeats an open only once. On the repeat, an inode that nobody has open is now made to stand for
the file that has the name.

**Test.** `tests/mount/test_open_files.py`, where each was an expected failure.
