# A cancelled `edit` went on running if it shared a save

Found by an independent tester of saving.

**How it showed.** Its function waited for ever, and so did every later edit of the file.

**Cause.** Only a batch that nobody wanted was cancelled.

**Fix.** A shared batch ends the function of an edit whose caller has gone, and does not run it again.

**Test.** `tests/simulation/test_drafts.py`: `test_a_cancelled_edit_does_not_hold_up_those_that_share_its_save`.
