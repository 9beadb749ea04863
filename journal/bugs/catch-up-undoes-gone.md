# `catch-up` let a server back in that an outdated copy had just shut out

**Found by** an independent tester of the operator's tools.

**How it showed.** A server was gone, the folder was copied, and the server was recalled. `coop retire --gone` was then run on the copy. After `catch-up` and `publish` the key still worked.

**Cause.** In the copy the key was already revoked, so its roster changed nothing, and the merge saw only the recall.

**Fix.** If one line has a roster that changed nothing, no recall in the other holds. That roster does not show which key was meant.

**Cost.** Any other command that changed nothing has the same effect, and the recall must then be repeated.
At first nothing said so, as a second tester found. `catch-up` now names each server that the grid admits and its result shuts out.

**Test.** `tests/operations/test_rival_rosters.py`: `test_so_does_one_that_an_outdated_copy_has_shut_out_without_knowing_of_its_recall`.
