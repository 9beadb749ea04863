# The app paired a conflict copy's own conflict with the first original

**Found by** an independent tester of the app, in a browser.

**How it showed.** Two members edited a conflict copy. The copy of that was shown as a second version of the first file, and keeping it sent that file to the trash.

**Cause.** The original's name was found by removing all marks.

**Fix.** Only the last is removed. Another tester found that a long name, whose first mark is cut, still went wrong. A mark now cannot span another.

**Test.** `app/test_conflicts.py::test_a_conflict_copys_own_conflict_is_settled_against_it`, and the next.
