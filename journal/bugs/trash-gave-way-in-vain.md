# Trash gave way to a save that was then refused

**Found by** a recorded run on 13 servers.

**Seen.** In the simulator, 15 of 16 removed files went for a save that could never fit.

**Cause.** Of over ten servers, each holds only some of a member's files, and may refuse by those alone. So the shortage was understated. After a retry that some had taken, the rest counted the save's own bytes twice.

**Fix.** The first time that a save needs room, the member's whole count decides how much gives way, and whether any does.

**Cost.** One more question to the servers. While shares are being handed over, that count can be too high: one run then refused a save that would have fitted.

A first attempt used the whole count only as a veto, at every try. A recorded run still lost trash with it.

**Test.** The two tests on 13 servers in `simulation/test_giving_way.py`.

## To a save that something else refused

**Found by** reading the order of a server's checks, and then shown in the simulator and on real processes.

**Cause.** A server said "over quota" first. So the trash was deleted, and the repeat was refused because history, the disk or the memory was full.

**Fix.** Those refusals come first. Servers of 0.6.0 keep their order.

Two guesses were wrong. Sixty saves around the exact size that the trash could free, whole and piped, on 10 and 13 servers, lost nothing. And where four servers are full, giving way let the save pass, so the device need not prefer their refusal.

**Tests.** `versions/test_removed_files.py::test_no_trash_gives_way_to_a_rewrite_that_a_full_history_refuses`, and `simulation/test_giving_way.py::test_nothing_gives_way_to_a_save_that_full_disks_would_refuse`.

**Still open.** Files that history guards give way into it one by one, and its holders may refuse the last after taking the first. Those are then in history instead of the trash, and the save is refused.
An attempt compared their sizes with what `usage` says is left of the allowance. It refused a save that fits today, since that count includes the versions that would give way. No message tells how much is guarded.

## Since 0.9.0

[Only scraps give way](../room.md), so nothing that somebody removed can go in vain, and giving way into history is gone. The whole count and the order of the servers' checks now protect the scraps.
Those can still go to a save that is refused after all: if holders count too low, or if the scraps are from before today and history is full.
