# The systemd unit could not start on a new disk

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** By systemd's rules the unit fails before its first command if a writable path is missing.

**Cause.** `ReadWritePaths` required the folder that the unit was to make.

**Fix.** The path is optional. Run under systemd 252 in a virtual machine, the unit starts as an ordinary user, restarts after a kill, stops cleanly,
makes the folder on a new disk, and waits for a disk that is mounted late.

**Cost.** Installed units must be printed again.

**Test.** `tests/operations/test_mishaps.py`
