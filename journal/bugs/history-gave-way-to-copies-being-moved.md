# History gave way to copies that were only being handed over

**Found** by an independent tester of the servers' core, by reading, and then shown in the simulator. Five of 15 servers were leaving, and their hand-overs took over five minutes. A member whose history was within its allowance lost earlier versions.

**Cause.** The audit added up what all servers had, so a share counted on its former holder and on its successor.

**Fix.** A former holder leaves out what waits to be handed over, as it does for current versions. It counts that in the sweeps that it makes anyway.

**Test:** `tests/versions/test_moving_history.py`.
