# One edit over quota made the others in its save "refused"

Found by an independent tester of saving.

**How it showed.** A write in place, and the repeat of a `once` edit that was in the file, were both reported as not applied.

**Cause.** The refusal of a version replaced the result of every edit in it.

**Fix.** Once the refusal is settled, the batch keeps its place in the line, and tries its first edit alone and then the rest.

**Tried or weighed in vain.** Trying all of them alone at once is quadratic, since making room sends the later ones back. Keeping
each edit's own error from the refused attempt is wrong, since it may rest on an earlier edit that was not applied.

**Cost.** About four round trips for each edit ahead of the last that does not fit.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_an_edit_that_does_not_fit_is_refused_alone`.
