# Servers' memory grows under load

**Found by** an independent tester of servers under stress. It is not fixed.

**The run.** Ten servers with 300 MB disks took up to 20 operations a second for 105 minutes, on a busy machine. One counted its objects every five minutes.

**While there was room,** they grew from 47 to about 115 MB in 40 minutes. Caches were filling: 12,000 kept replies, 2,000 decoded rows and 12,000 entries of earlier versions. Each then stopped at its limit. Only the notes for each file went on growing.

**Once the disks had reached their reserve,** they grew to between 160 and 260 MB. Up to 400 requests waited for room, threads went from 12 to 17, and the allocator kept 50 MB that were free. Some saves failed.
A minute after the load ended, the counted server still used 80% of a core. No leaked objects showed, but the cause of that work is not known. Repair and giving way may undo each other.
