# On a busy machine a mount's memory passed its bound

The test of a 300 MB file failed now and then, at 209 and 213 MiB against 200. With the grid and the mount on two cores,
0.4.0 peaked at 182 to 220 MiB in four runs.

**Cause.** Not what the mount holds: glibc gives each worker thread an arena, and each keeps what it has once used. With
`MALLOC_ARENA_MAX=1` the peak was about 90 MiB.

**Fix.** The mount allowed two arenas, and [all commands now use one](device-memory-grew.md).

**Test.** `tests/mount/test_costs.py`, unchanged.
