# A former holder kept its shares for ever if its successor died

**Found by** an independent tester of growing grids.

**How it showed.** After a grid had grown and some new servers had died, old servers kept megabytes of deleted files.

**Cause.** A server that is off the council hears of no new holders, so it kept asking the dead one.

**Fix.** After each sweep that leaves something, it polls the council.

**Cost.** One poll for each such sweep.

**Test.** `tests/repair/test_former_holders.py`

## A second cause

Once in three runs, two former holders still kept about a megabyte each. The simulator showed the same in two of eight grids that grew from 10 to 18 servers and lost two.
The dead successor's stand-in knew of the deletion only from its adoption, and put off taking it for 18 hours, like any other share. A share is freed only when its slot's holder has a later one.

The former holder now asks that stand-in to take the deletion. To have stand-ins take every deletion unasked would cost a round for each file that the group has ever deleted, so that was not built.
