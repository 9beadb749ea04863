# A move that was refused for the quota emptied the trash

**Seen** on ten real servers. A member with a quota of 10 MB had six files of 950 kB in a share, and 3 MB in the trash.
`tenfold mv` of their directory out of the share failed with "over quota", and the trash was empty afterwards.

**Cause.** Such a move [copies the tree](../no-key-leaves-a-share.md), one save for each file. The trash gave way to the first saves,
since each of them then fitted. A later one did not, and the whole copy was freed. One large file was handled correctly, since it is one save.

**Fix.** Once the mover has listed a tree, it compares the size with the free quota and with what could give way. If both together are too little, it refuses before it uploads anything.
That costs a tree's move one question to every server.

Forbidding the trash to give way to a move would be simpler, but `usage` promises that room to every save.
The estimate errs on the low side, and a very large tree is not searched for trashes. In those cases, or if another save takes the room meanwhile, the move can still fail after the trash has gone.

## What the same trials left open

Each has a strict `xfail` in `tests/members/test_open_holes.py`, but for the last, which is in `tests/mount/test_former_keys.py`.

- A colleague's upload of 60 MB into a share exited with 0, although the owner had removed its directory meanwhile. A removal posts notices only from an entry whose own cap was handed out.
  Posting them for all that is removed inside a share would end that, at one more save for each file that is removed or restored there. It has not been tried.
- A restore lifts the notices before it moves the tree, so one that is killed in between leaves a tree in the trash that takes saves. The other order would leave a restored tree that refuses them.
- A mover that is killed leaves its copy, and a repeat begins another. Near the quota the repeat is refused until `tenfold tidy` has freed the first.
- A mount answers `EXDEV`, and `mv` then copies and removes. Of 45 appends that a colleague had confirmed meanwhile, 39 stayed in the trash.
