# Admitted servers that never started wedged a small grid

**Found by** an independent tester of the operator's tools.

**How it showed.** Eleven were admitted and four real servers restarted. Every file was unavailable, and retiring the
newcomers with `--gone` made that permanent.

**Cause.** As in [admitted_block_restarts](admitted_block_restarts.md).

**Fix.** As in [admit_ends_reads](admit_ends_reads.md). A grid that 0.4.0 has already wedged still needs `coop
recall`.

**Cost.** The same.

**Test.** `tests/simulation/test_absent_newcomers.py`, and `model/changes.py`, which came first.
