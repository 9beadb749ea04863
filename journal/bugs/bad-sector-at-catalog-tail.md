# One unreadable sector at the end of one catalog mirror kept a server from starting

Found by an independent tester of growing grids.

**How it showed.** "cannot write to the data folder", at every start.

**Cause.** The start writes the last frame again. To write a part of a block, Linux must first read it.

**Fix.** The start reads those blocks first. A mirror that fails is left alone, and the catalog goes on in a new generation. The
log is written again in whole blocks.

**Test.** `tests/store/test_read_errors.py`: `test_a_bad_sector_at_the_end_of_one_catalog_mirror_is_left_behind`.

**Case.** `fixed/growth/bad-sector-at-catalog-tail` waits for a catalog that ends inside a block. The catalog is now written in whole blocks, so it waits for ever. The test above takes its place, and spoils the last block of either mirror.
