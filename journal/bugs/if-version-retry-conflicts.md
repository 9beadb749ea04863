# A retry with the same `if_version` got a conflict after two refusals

Found by an independent tester of saving.

**How it showed.** The condition named a version that only settled a failed edit. After two more of those it was "the file has
changed". Nothing was lost.

**Cause.** A header names its parent and the last change, and no other version that stood for that change.

**Fix.** The text of such a version says what it stands for: half of its own id, and half of the last change's. `stat` and `check` give the
same text. A condition holds if its second half names the file's last change. Nothing that is stored changes.

**Tried or weighed in vain.** Giving `last_change` as the version makes one id stand for several numbers,
which `check` and the audit tell apart. A list of the earlier stand-ins is bounded, and a header at its longest has 32 bytes to spare.

**Cost.** A 0.4.0 device that is handed such a text reports a conflict.

The audit on a grid that mixed both releases took the two texts of one version for two versions. It now compares their first 32 digits.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_a_retry_with_the_same_condition_works_after_any_number_of_refusals`, until now an
expected failure. The history's recorder takes such a version's id from its header.
