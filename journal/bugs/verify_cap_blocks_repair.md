# Anyone with a verify cap could keep a file from being repaired

**Found by** an independent tester of the guards against liars.

**How it showed.** A member sent each holder empty parts, and the file stayed at seven shares.

**Cause.** As in [one_holder_blocks_repair](one_holder_blocks_repair.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/repair/test_pestering.py`
