# `doctor` called a full key folder a hung disk

**Found by** an independent tester of returning disks.

**How it showed.** A server on a substitute data folder waits while there is no room beside its keys. `doctor` said that its disk had hung, which sends the volunteer to the wrong disk.

**Cause.** A server's status has one figure for both waits.

**Fix.** On the server's machine, `doctor` looks at the room in its folder. On a device it names both causes for a server that awaits its disk. The status message is unchanged.

**Test.** `tests/operations/test_doctor.py`
