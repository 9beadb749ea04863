# A thousand servers through a storm

## On one machine

`bench.scale run long-storm` with 100 servers and a hundredth of the load failed no operation, on a machine that was busy with other work.

With 1,000 servers and 4% of the load on 32 idle cores, the calm took about 1% of a core for each server. The storm took all 32 cores, and the grid did not get over it: 17 of the 90 returning
servers did not start in time, which ended the run. In profiles of twelve servers, answering requests took a fifth of the time, probes for late answers 15%, and the groups' duties 9%. No function stood out.

## The question for several machines

One machine gives each of 1,000 servers a thirtieth of a core, and has none left for 6,000 operations a second. So it cannot tell a fault of membership from a lack of processors.
**With a quarter of a core for each server, and members' round trips and loss, do membership and the busiest files hold at the full load, through a storm, a return, a revocation and a power cut?**

Release 0.4.0 needed 98 cores for its servers and 37 for its devices in the calm. A save now has two rounds, and the load is also to be doubled.
So the smallest cluster that can answer has about 290 cores for servers and 130 for devices.
