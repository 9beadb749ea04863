# On a disk that another program has filled, members' edits used up the ballast

**Found by** an independent tester of the operator's tools.

**How it shows.** After 200 to 1,000 small edits the server cannot start ("No space left"), and deleting files frees nothing on it. Nothing is lost. It needs room from outside the data folder.

**Cause.** Edits' records stop at five eighths of the ballast, but their claims and notices do not. Each writes the file's row again at the next checkpoint, and a full disk has no room to renew the catalog.

**A failed attempt.** Below half of the ballast the store refused every change but a deletion or one that dropped chunks. On real processes, a server that kept running then freed all that was deleted.
One that was restarted did start, but never caught up, since it could not adopt the headers that it had refused. It freed nothing, and its ballast still fell to 6 kB.
A deletion also begins with a claim, which looks like any other. With four such disks, deletions would have ended at half of the ballast, where they now go on. The attempt was undone.

**A second attempt** renewed the catalog in the room of its old mirrors. It held through 1,200 edits, but [did more harm](renewal-on-a-full-disk-went-wrong.md) and was undone.
Two parts of it stay. A write that fails for lack of room lets go of its file, so that removing the file frees its room. And `status` and `doctor` name a server that has no room at all.

**A burst does the same** with a few megabytes left: the cleaner has hundreds of rows written again, for which no room is promised, and that append waits until the volunteer makes room.

**Fix.** The catalog [uses its own blocks again](../rows-on-disk.md), holds room ready for rows to grow, and splits a checkpoint into commits that each fit. When that room is nearly gone it refuses
changes that lengthen rows, new files first, but never a deletion that frees records. Unlike the first attempt, this begins only after about two missed edits for every file on the server.
One file's edits also get at most half of the ballast's share for edits, so that a busy file leaves room for removing its name.
A disk that filled in the middle of edits still stopped the store, because a minute's records had yet to reach a pack. The ballast now grows ahead of those while the store is busy.

**Cost.** About 5 kB of disk for each file is taken beforehand. Before, 3 kB was only counted as reserved, and another program could take it.

**Tests.** `tests/simulation/test_room_on_disks.py` and `tests/store/test_shared_disks.py`, where these were expected failures. `test_rows_change_without_end_in_the_room_that_the_catalog_holds` runs with no ballast at all.
