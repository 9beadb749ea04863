# Devices forgot the servers' new addresses

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** Ten servers moved one at a time. A device that had been in use throughout then found none.

**Cause.** Signed changes of address were kept only in memory.

**Fix.** The device keeps them in `moves` in its folder, and `status`, `doctor` and `publish` use them too.

**Cost.** None. A recovery code still has the roster's addresses, so if all of those have changed it needs `--roster`
with a roster that lists the new ones.

**Test.** `tests/operations/test_addresses.py`
