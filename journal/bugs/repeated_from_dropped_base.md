# A repeated `once` edit was answered from a base that a rival had dropped

**Found by** an independent tester of the protocol, on real processes.

**How it showed.** The repeat returned "repeated", and the edit was not in the file. An edit's own error could come from
such a base too.

**Cause.** The saver took a base below the device's floor for saved. A read had raised the floor to a rival's version,
which had passed that base over.

**Fix.** A failure is reported without a save only if the base is the floor, or was shown to be saved by the claim.
Otherwise the edit runs again on the newer version. `Attempts.results_in` closed attempts on the same assumption, and
now gets the floor only if the base descends from it.

**Cost.** None.

**Test.** `test_an_edit_does_not_fail_for_a_base_that_a_rival_has_dropped` in `tests/simulation/test_descent.py`.
