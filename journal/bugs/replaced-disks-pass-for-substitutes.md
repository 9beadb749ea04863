# After a new era, each replaced disk passes for a substitute, until no file fits (open)

**Found by** an independent tester of the servers' fixes.

**How it shows.** A loss of seven disks had been dealt with. Later four disks were replaced, one at a time. Each server copied its refill beside its keys, and after the fourth every `put` exited 4.

**Cause.** A server on a new folder logs and carries every group whose era is not the first. That had only wasted room until saves beyond it were [refused](saves-beyond-the-carried-room.md).

**What ends it.** Stop the server, remove `progress/substitute*` from its own folder, and start it, as `status` advises. Nothing is lost meanwhile.

**A failed attempt.** The view beside the keys shows in which era the missing disk was last used. If the group was still in that era, the new folder joined as in the first: it logged nothing, and the old disk counted as old.
That [lost files](returning-disks-count-as-old.md), and was undone. It had also worked only in the first run on the new folder.

**Weighed in vain.** Sequence numbers do not follow the clock in a later era, so they do not show when it began. A saved file of the era at joining is no sign either, since the last joiners of a real loss find one too.
Copying only members' writes, and not the refill, would merely put the refusal off. Giving the log up by itself when the room is used would turn a refusal into [unavailable files](no-way-back-to-substitutes.md).

**Why it stays.** A server cannot tell a disk that was replaced from one that failed to mount. Only its volunteer knows, and a refusal is the lesser harm.

**Test.** An expected failure in `tests/simulation/test_server_limits.py`: `test_disks_that_are_replaced_one_at_a_time_in_a_later_era_are_only_refilled`.

**A second attempt (K61).** A server gave its log up when the room was used. New files were then accepted. But with eight or ten disks really missing, over 20 MB were confirmed with 5 MB of room beside the keys, so they were only in the substitute folders. It was undone.
