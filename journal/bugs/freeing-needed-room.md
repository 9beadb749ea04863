# On a full disk, deleting a file could free nothing

**Found** by an independent tester of the store, who let another program fill some servers' disks. `rm --final` exited 0, and no room came back.

| When | Cause | Fix |
|---|---|---|
| The file had earlier versions | Dead packs go only after the table is written, which never took ballast. The anchor's hold waited for that too | A sync takes ballast if its dead packs give more back, and the ballast covers a whole table. A file without a card ends its holds without a sync. A table that does not fit is removed again |
| Just after a large upload to a young server | The ballast went by live bytes, which count an upload only after the checkpoint that needs the room | While files are unwritten, it goes by the packs' size. An upload that has tripled the store waits for it before it is acknowledged |
| Three full disks had never taken the file, and a fourth holder was down: `rm` exited 5 | A deletion without a copy was admitted as a new file | It needs only room in the catalog |

The fix caused a crash, which an independent tester found: a dead pack whose file could never be made was still synced.

**Cost.** A server with many files with history holds three tables' worth of ballast.
At first the ballast only followed at the next tick. That passed in the simulator, and failed on real servers, whose upload took less than a tick.

**Tests:** the last four of `tests/versions/test_small_disks.py`.
