# A crash on substitute folders left the last saves behind

**Found by** an independent tester of the servers.

**How it showed.** Eight servers ran on empty folders while a 20 MB file was appended to. They were killed and came up
with their real disks, as after a reboot. The file was unavailable, and salvaging it lacked a confirmed append.

**Cause.** Shares were copied beside the keys after the acknowledgement, and whole for each version, so the copy was
always behind. The log of headers lagged too, by up to 30 s in a power cut.

**Fix.** On a substitute folder in a new era, a claim, write or notice is answered only once its share and the log are
synced beside the keys. Only the chunks that differ from the version before are added there. The fixed limit of 8 GiB is gone.

A test then showed that neighbours could remember more progress than a power cut left beside the keys, which made the real disks count as old.
On such a folder they are now told only what is synced there.

**Cost.** Up to four more syncs for each such request, and a large upload's commit waits for its copy. Other groups pay nothing.

What does not fit beside the keys is [refused](saves-beyond-the-carried-room.md).

**Test.** `tests/simulation/test_carried_shares.py`
