# The test of a mount's traffic failed on busy machines

**Found by** full runs of the suite. `mount/test_costs.py::test_a_small_change_to_a_large_file_moves_less_than_a_segment` failed 8 times of 8 at loads of 200 to 370, and 2 of 12 at 150.

A trace of every request and datagram showed that the edit moves 116 kB, and two things beside it:

| Extra | What it was |
|---|---|
| 35 kB | The mount finished the file's creation, with a save of its directory. The test waited for that through `entry()`, which gives what a row counts as, and so never waited |
| 15 to 35 kB | Probes for late replies, each with the last piece of its request, and their answers. Stopping the servers at random for 60 to 200 ms gave the same figures as a load of 250 |

**A wrong guess** was that sessions had expired, since ten openings are about as large. Pauses of 8 and 25 s before the edit opened none.

**Fix.** The first was a fault of the test, which now waits for the stored row. The second is not fixed. To make the test steady, its mount first probes after 1.5 s, where the product does so about 20 ms after a reply is due.
So it no longer counts the probes for replies that are up to 1.5 s late, the answers to those, or a stream that is dialled for want of them. With the stopped servers it then moved 116 to 130 kB, the rest being spare reads.
Probes could be made smaller, but a lost last piece would then cost a further round trip, on the lines where that matters most.

**Left.** With the product's own timers, late servers take the edit past 128 KiB. From a shell inside the mount it moves 129 kB even with none late. That test keeps the product's timers and the worst of ten mounts, and is still expected to fail.
It used to fail only by meeting one of the extras by chance, so it now pauses the servers for a second. Taking the least of ten instead was tried, and two reviews rejected that as an easier demand.
