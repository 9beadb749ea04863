# One bad bit in one pack's inode kept the whole server from starting

Found by an independent tester of disks.

**How it showed.** "Bad message", at every start.

**Cause.** Asking a pack's size took only a missing file for damage. EUCLEAN was not known as damage at all.

**Fix.** Such a pack counts as missing, though reads still try it, and failing to remove it is no error. The catalog, the log and
the manifests still stop the start, since a size of zero there would pass for an empty store.

**Test.** `tests/store/test_read_errors.py`: `test_a_pack_with_a_damaged_inode_costs_only_its_chunks`.
