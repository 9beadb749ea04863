# Repair missed a version that only the three slowest holders had

**Found** by trying a test of repair with other seeds, of which 10 in 30 failed. `repair` reported success while a holder lacked two earlier versions. If the three that had them were the farthest, it always did.

**Cause.** A holder stopped listening after seven lists that agreed. Seven suffice for versions that four have, but a version that a saved header names is also adopted from three.

**Fix.** For a file with earlier versions, it hears every holder that is not late before it looks for such versions. No request is added, and the wait overlaps with fetching. All 30 seeds pass.

**Test:** `test_a_version_on_three_holders_gets_ten_shares_again` in `tests/versions/test_mending.py`, which now also puts the three far away.
