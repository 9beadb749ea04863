# A running server undid `coop change --address`

**Found by** an independent tester of the operator's tools.

**How it showed.** After the keeper had corrected an address, the server signed a move back to the old one.

**Cause.** The roster's address at the start counted as a setting.

**Fix.** Without `address` in the settings, the server follows the newest roster. It also writes a newer roster from its
data folder beside its keys at the start.

**Cost.** None.

**Test.** `tests/operations/test_addresses.py`
