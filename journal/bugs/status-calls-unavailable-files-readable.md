# `status` did not say that three servers cannot serve a read

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** With three of ten up it spoke only of saves.

**Cause.** It went by shares, and a read needs four witnesses.

**Fix.** It counts each group's witnesses.

**Cost.** None.

**Test.** `tests/operations/test_verdicts.py`
