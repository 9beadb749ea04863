# After a power cut, a server could vouch for a disk that had lost a confirmed save (K31)

**Found by** the review of 0.6.0's limits. The simulator showed it.

**How it showed.** Three holders missed a save. The other seven lost power, and one returned with no trace of the save in its log. With the three, it gave the old version.

**Cause.** Only the key folder's copy of the change number shows such a loss, and that was synced every 30 s. The same power cut took it back.

**Fix.** A server syncs the notice, and then that copy, before it confirms the notice. So each of the seven on which a returned save rests either has the notice, or knows that its folder is old. Notices that wait together share one sync.

| Option | Outcome |
|---|---|
| No folder counts as current until it has caught up | Built. It also covers both folders going back. But four sound disks could then not restart a group: `test_three_founders_that_are_set_up_a_second_time_learn_from_four_current_disks` read nothing |
| Sync the copy with every sync of the store | Built, and it cured the case. It doubles all syncs, and ran on the event loop |
| Sync it before confirming a notice | Chosen |

**A bug in the first fix.** An independent tester hung four holders' key folders. They confirmed no notice, but went on with their heartbeats, so nobody replaced them. Such a wait now counts as a hung disk.

Another traced the syncs, and found the copy's before the notice's own, so that it covered only the share.

A third gave four key folders syncs of 8 s, and 5 of 13 saves failed. The wait now counts from the oldest notice, so such servers show as hung, but 3 of 9 still failed: they are never absent for long enough to be replaced.
Counting them as down would stop saves on a grid of ten. So after three syncs in a row of over 5 s a server asks to be replaced, as one with a failing disk does, and serves until it is.
That alone left the four in place for minutes, since a quiet group is polled only every five. So it also invites its successors itself, as a leaver does. It goes on syncing every 30 s, and takes slots again after one quick sync.
An independent tester then had such a folder fail: the syncs ended, and so the server never took slots again. A failure now ends the count.
Without spare servers such disks still fail some saves, as data disks that are as slow always have. Tests: `test_four_holders_whose_key_folders_are_very_slow_are_replaced` and the five after it, in `tests/simulation/test_stuck_servers.py`.

**Four tests that it turned red.** The sync shifts every simulated schedule, and the fix was undone once for that. None of the four was its fault.

| Test | Why |
|---|---|
| `test_small_disks.py` | [A bug of full disks](refused-files-took-the-ballast.md), which 7 of 12 seeds met without the sync too. Fixed |
| `test_schedules.py`, seed 132 | A server with 30 doubts asked about all of them every 2 s. One frame in 100 broke the session, which sent the open questions again: 202 in 5 s. It now rests twice as long, and that schedule then peaked at 70 |
| `test_room_on_disks.py` | An expected failure passed. Its bug showed on four of five seeds, and on two after later changes, so it now runs all five, and passes only if each does |
| `test_long_appends.py` | An expected failure's waste passed its bound of 2.3. Seeds 0 to 3 gave 2.40, 1.90, 2.17 and 2.18 with the sync, and 2.16, 1.90, 2.40 and 2.40 without |

**Cost.** A save waits for one more sync on each holder, three in place of two. It is on the key folder's disk, so four slow ones there now slow saves, or fail them at about 8 s a sync, and a card wears faster.

**Left.** A machine whose two folders go back together is byte for byte one that missed the save, and counts as a liar. The row's other two cases, a liar beside seven lost disks and four replaced holders beside four that lost both folders,
have more than three such. See [the limits](../limits-of-seven-and-four.md).

**Test.** `test_a_holder_that_has_lost_a_save_unawares_gives_no_old_read_beside_three_that_missed_it` in `tests/simulation/test_open_limits.py`. It is an expected failure where both folders go back.
The syncs have [since been put side by side](../one-sync-a-round.md), and `tests/simulation/test_two_disks.py` checks them.
