# Open: a retry with the same `if_version` gets a conflict after two refusals

Found by an independent tester of saving.

**How it showed.** The condition named a version that only settled a failed edit. After two more of those it was "the file has
changed". Nothing is lost, and `Stat.last_change` works as a condition throughout.

**Cause.** A header names its parent and the last change, and no other version that stood for that change.

**Fix.** None yet.

**Tried or weighed in vain.** Weighed, and not built: giving `last_change` as the version makes one id stand for several numbers,
which `check` and the audit tell apart. A list of the earlier stand-ins is bounded, and a header at its longest has 32 bytes to
spare.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_a_retry_with_the_same_condition_works_after_any_number_of_refusals`, an
expected failure.
