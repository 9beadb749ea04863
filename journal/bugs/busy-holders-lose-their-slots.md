# A busy holder lost its slot after a revocation

**How it showed.** In the second storm on [1,000 servers](../a-thousand-servers.md), only 81% of files ended with ten shares. Repair was not merely slow: the plot shows the figure falling, from nearly 90%, two minutes after the revocation.

**The likely cause.** Once seven slots are renewed, the others count as vacant after 90 s, and go to stand-ins that have no shares. That fits the time, and that files lost up to three shares. The run did not record why slots moved.
An honest holder could miss those 90 s in two ways, and a scripted test shows each:

- Its duty waited for credit, behind every group with a join or an absent holder.
- It heard of the roster late, and counted its group's delay, of up to 80 s, from then.

**The cure.** A holder skips the delay once seven have renewed, and 30 s later waits for no credit.

**What did not show it.** Four simulated revocations on 24 to 36 servers, with slow processors or hardly any credit, unseated no live holder for this. Nor did `long-storm` on 33 real servers and four cores, in which all 1,600 files ended with ten shares.
So the link to the large run is an inference. A stand-in that is still adopting its group cannot renew, and can still lose its slot in this way.

**Those real runs were starved.** `long-storm --pace 0.7 --servers 33 --files 1600 --devices 40 --processes 2 --load 0.012` shared its four cores with the devices and with other work, and the devices ran seconds late.
In the last 189 s, 30% of saves failed. With this cure and that day's others it was 16%, mostly as overloaded, and 3% failed in the storm itself, against none before. That run recovered by itself. Both ended with ten shares of every file, and no wrong answer.
