# `check` and `repair` exited 0 for a file that nobody could read

**Found by** an independent tester of the keeper's commands. A reading of the promises had noted the same with seven holders away.

**How it showed.** After a power cut six of ten servers came back. `get` and `status` exited 3, and `check` said "6 of 10 shares" and exited 0.

**Cause.** `check` asked only for three proved shares. It tried a read only if the holders showed several versions, and never asked whether they were witnesses.

**Fix.** Unless the answers plainly do for a read, which takes ten witnesses or four and a poll, it runs the reader's own survey, and reports `unvouched` if that finds the file unavailable.

**Cost.** A poll for each file while a holder of a large grid is away.

**Test.** `operations/test_checking_unreadable_files.py`

## The other tools

`status`, its page and `--notify` share one verdict, but `doctor` had only findings of its own. It now ends with that verdict whenever it is bad, so it fails whenever `status` does.
The verdict was "All is well" while a server could not get its history, or turned a former keeper's members away, and `server status --wait` exited 0 for the first. The tests are in `operations/test_verdicts.py`.
