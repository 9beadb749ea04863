# A former holder kept its shares for ever if its successor died

**Found by** an independent tester of growing grids.

**How it showed.** After a grid had grown and some new servers had died, old servers kept megabytes of deleted files.

**Cause.** A server that is off the council hears of no new holders, so it kept asking the dead one.

**Fix.** After each sweep that leaves something, it polls the council.

**Cost.** One poll for each such sweep.

**Test.** `tests/repair/test_former_holders.py`
