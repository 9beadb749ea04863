# Open: after a power cut, a server can vouch for a disk that has lost a confirmed save (K31)

**Found by** the review of 0.6.0's limits. The simulator showed it.

**How it showed.** Three holders missed a save. The other seven lost power, and one returned with no trace of the save in its log. With the three, it gave the old version.

**Cause.** Only the key folder's copy of the change number shows such a loss, and that was synced every 30 s. The same power cut took it back.

**A fix, since undone** ([the patch](../patches/sync-the-key-note.patch)). A server synced that copy before it confirmed a notice, which cured the case. A tester's traces showed that the copy then covers the share, but not yet the notice. Notices that wait together share one sync.

| Option | Outcome |
|---|---|
| No folder counts as current until it has caught up | Built. It also covers both folders going back. But four sound disks could then not restart a group: `test_three_founders_that_are_set_up_a_second_time_learn_from_four_current_disks` read nothing |
| Sync the copy with every sync of the store | Built, and it cured the case. It doubles all syncs, and ran on the event loop |
| Sync it before confirming a notice | Built, and undone |

**A bug in the first fix.** An independent tester hung four holders' key folders. They confirmed no notice, but went on with their heartbeats, so nobody replaced them. Such a wait now counts as a hung disk.

**Why it was undone.** The sync shifts every simulated schedule. The expected failure in `test_long_appends.py` then sent its shares 2.40 times, where it allows 2.3, and the waste was not reduced.
The sync does not cause it: seeds 0 to 3 give 2.40, 1.90, 2.17 and 2.18 with it, and 2.16, 1.90, 2.40 and 2.40 without. So this is a fix left to land, once that waste or that bound is dealt with.

**Its cost.** A save waits for one more sync on each holder, three in place of two. It is on the key folder's disk, so a slow one there now slows saves, and a card wears faster.

**Left.** A machine whose two folders go back together is byte for byte one that missed the save, and counts as a liar. The row's other two cases, a liar beside seven lost disks and four replaced holders beside four that lost both folders,
have more than three such. See [the limits](../limits-of-seven-and-four.md).

**Test.** `test_a_holder_that_has_lost_a_save_unawares_gives_no_old_read_beside_three_that_missed_it` in `tests/simulation/test_open_limits.py`. It is an expected failure.
