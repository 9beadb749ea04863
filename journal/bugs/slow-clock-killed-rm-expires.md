# With a slow clock, a name that another device filed expired at once

**Found by:** an independent tester of names and the trash.

**How it showed:** `trash list` deleted the file a second after its removal.

**Cause:** The label's time was corrected by the filer's lag, not the remover's.

**Fix:** The 30 days count from the filing, by the servers' clock, if that is later than the label.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_nor_does_one_whose_device_dies_before_filing`. The case that first showed it
passes on real processes.
