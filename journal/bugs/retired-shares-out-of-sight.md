# Shares on former holders could not be found

**Found by** an independent tester of growing grids.

**How it showed.** Ten retired servers were restarted while they handed over. With all up, no file could be read, and
`revive` replaced a sound file by an older copy.

**Cause.** Devices looked only among holders and councillors, and the retired servers were neither.

**Fix.** A holder that lacks its share names its former holders in its report, and reads, `check` and `revive` ask those
too. A former holder with shares also tells the present holders so, in case they never knew it.

**Cost.** Two new optional fields, which 0.4.0 ignores. Devices of 0.4.0 still do not find such shares.

**Test.** `tests/repair/test_former_holders.py`
