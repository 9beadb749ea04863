# Where a save's time goes, on 1,000 servers

## The question for several machines

Earlier runs at full size gave a save's median and p99, but not what it waited for. One machine cannot say: 1,000 servers at the peak need over 100 cores, and their devices 40.
**At the peak, at twice the peak and in a storm, how far is a save from two bare round trips, and what do the slowest wait for?**
The servers took up to 211 cores in those runs, before the network's share. So this needs the same 36 machines for servers and 16 for devices.
