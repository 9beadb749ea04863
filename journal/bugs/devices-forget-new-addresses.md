# Devices forgot the servers' new addresses

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** Ten servers moved one at a time. A device that had been in use throughout then found none.

**Cause.** Signed changes of address were kept only in memory.

**Fix.** The device keeps them in `moves` in its folder, and `status`, `doctor` and `publish` use them too.

**Cost.** None. Recovery codes were [mended later](new-recovery-code-has-old-addresses.md).

**Test.** `tests/operations/test_addresses.py`
