# A holder that had missed a save stayed `catching up` beneath an unconfirmed one

**Found** by rerunning the script of [an earlier bug](unconfirmed-save-stalled-leave.md) on real servers. It showed in 2 runs of 13.

**Cause.** The holder had the first version, missed the second, and got the unconfirmed third. Repair puts no saved version beneath a later one, so its first copy stayed the anchor of its history.
Versions at or above the anchor wait for the current one, and so the second waited until the next save.

**Fix.** Without the saved version, a complete later copy is the anchor.

**Test:** `tests/versions/test_handing_over.py::test_nor_a_holder_that_has_missed_the_save_before_it`.

**A later sighting did not recur.** An independent tester of the store once saw a holder stay `catching up` for over two minutes, after kills amid twins. That run's state was not kept.

| Search | Runs | Holders that were behind at the end |
|---|---|---|
| That tester's script on real servers, with its seed and seven others | 8 | 0 |
| The same plot in the simulator, with twins left in 35 runs | 40 | 0 |
| Twins on five, seven or nine holders, then an unconfirmed save on one to six, with holders away | 144 | 0 |
| For 0.8.0: twins on three to seven holders, then three to seven random saves, kills, power cuts, an emptied disk and a leaver | 197 | 0 |

Leavers did wait in three of the real runs, for [a twin that may have been confirmed](losing-twin-stalled-leave.md). So did seven of the 197, none of which ended with a confirmed save.
