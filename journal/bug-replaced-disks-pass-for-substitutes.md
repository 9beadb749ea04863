# After a new era, each replaced disk passed for a substitute, until no file fitted

**Found by** an independent tester of the servers' fixes.

**How it showed.** A loss of seven disks had been dealt with. Later four disks were replaced, one at a time. Each server copied its refill beside its keys, and after the fourth every `put` exited 4.

**Cause.** A server on a new folder logged and carried every group whose era was not the first. That had only wasted room until saves beyond it were [refused](bug-saves-beyond-the-carried-room.md).

**Fix.** The view beside the keys shows in which era the missing disk was last used. If the group is still in that era, the new folder joins as it would in the first: it logs nothing, and the old disk counts as old.

**Weighed in vain.** Sequence numbers do not follow the clock in a later era, so they do not show when it began. A saved file of the era at joining is no sign either, since the last joiners of a real loss find one too.

**Cost.** In a later era, as in the first, a single disk that fails to mount and is put back must catch up before it counts.

**What is left.** Only the first run on the new folder knows this. For a group that the server first joins in a later run, it still copies and refuses until `progress/substitute*` is removed, as `status` advises.
To remember it would take a new record beside the keys. `tests/simulation/test_server_limits.py` shows that as an expected failure.

**Test.** `tests/simulation/test_carried_shares.py`: `test_disks_that_are_replaced_one_at_a_time_in_a_later_era_are_only_refilled`.
