# `publish` and `catch-up` went wrong between two copies of the cooperative's folder

**Found by** an independent tester of a growing grid, as leads.

**How it showed.** One server with a roster from an outdated copy made `publish` refuse the right roster, even a revocation. The merge
then preferred that server's quotas and addresses, and undid a recall. Two copies could publish at once, both with exit 0, and `status` passed.

**Cause.** Any rival counted as the grid's roster. `publish` looked only before it sent. A merge saw two rosters, and not what had changed.

**Fix.** A rival stops `publish` only if as many servers would take it. Otherwise the others get the roster, and the command exits with 1.
One server, the same for everyone, gets a roster first and so decides a race. `publish` looks again afterwards, and `status` fails while there is a rival.
The folder keeps its last 100 rosters, so that a merge keeps what only one side has changed.

The first version let a key back in that one copy had recalled and shut out again, as an independent tester found. A recall now stands only if the other
line's rosters are all at hand, and none has done that.

**Cost.** Two more rounds for `publish`, and the folder `earlier/`.

**Test.** `tests/operations/test_rival_rosters.py`
