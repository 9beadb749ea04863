# The owner's links died at a removal, and a moved share served old files

**Found by** independent testers of sharing and of the clients, on real processes.

**Seen.** After `share remove`, the owner's own links to the share said "deleted". A share that was moved out of another went on giving its people the old files, with no error. A first fix changed only their grants, so running mounts and WebDAV servers still did, and a synced folder stopped for good.

**Cause.** An unsharing mended only aliases and links inside the tree. A move out of a share told only the aliases, and a synced folder's move told nobody. The original can still be read in the trash, so nothing made a running program look at its grant again.

**Fix.** Links follow in directories whose keys nobody else has. `rekey` leaves them alone, since a thief has those keys too. Every move out of a share tells the aliases and the grants, from `copying_out.move`. A program whose top or link is marked as moved out looks its name up again.

A tester of that fix found that people followed the copy of a hard link whose file lived on, and did not follow a restore that undid the move. Now they keep the file in the first case, and go back in the second.

**Cost.** Each unsharing reads the member's private directories twice. One that cannot be read gives a warning, and does not hold it up. A running folder takes up to 30 s to follow a moved share.

**Left.** The member's own links, unlike their aliases, do not follow a move out of a share. Nor do the owner's grants if a colleague makes the move.

**Tests.** `sharing/test_lasting_ids.py` and `sharing/test_mounts.py`.
