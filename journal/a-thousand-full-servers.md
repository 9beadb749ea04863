# A thousand full servers

## The question for several machines

[The earlier runs](a-thousand-servers.md) of 1,000 servers had 500 shares on each, and the cooperative will have 222,000. Full servers have run only 30 at a time, on one machine.
There a server's groups have 29 neighbours, a council is most of the grid, and a cut of 36% hits nearly every group alike. With 1,000, each server has hundreds of neighbours, and a few groups lose most of their holders.
One machine cannot show that: 1,000 full servers take 870 GB of disk and about 400 GB of memory, and a storm among 1,000 empty ones already took all 32 cores.

**With 22 million files on 1,000 servers, at the full load, does any save fail or any answer go wrong through twice the peak, a power cut of 36%, and a storm with a return and a revocation? And where does the time go?**

The earlier runs took up to 211 cores for servers before the network's share, and about 100 for devices. A machine's disk has room for 17 full servers. So the smallest cluster that can answer has 60 machines of five cores for servers, and 16 of eight for devices.
The devices' machines are needed only once the servers are filled.

## Filling many machines

The fillers used to be random, which works only where one process signs for all ten holders. Now they follow from the plan's seed. Each machine derives every filler's key, which takes 45 microseconds, and signs only those that its own servers hold.
Signing once and copying would move 180 GB between machines.
