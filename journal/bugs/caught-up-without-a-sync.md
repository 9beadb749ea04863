# A server with a full disk said `up` with earlier versions that a restart would have taken

**Found** by a reviewer, by reading, and then in the simulator.

**Cause.** The mender forgot what it had fetched even if the archive's sync had found no room.

**Fix.** Those files stay in the backlog until a sync succeeds, and `server status` names them.

**Test:** the last of `tests/versions/test_small_disks.py`.
