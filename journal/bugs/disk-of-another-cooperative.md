# A server looked well on another cooperative's disk

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** It was `up`, with no groups.

**Cause.** A data folder did not say whose it was.

**Fix.** The server notes its key there, and refuses a folder with another.

**Cost.** A folder gets its owner at the first start after the upgrade.

**Test.** `tests/operations/test_mishaps.py`
