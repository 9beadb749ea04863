# `check -r` exited with 0 while it reported one share

**Found by:** an independent tester of the core, after a run with killed devices and a full quota. The report's rows were not kept.

**How it showed:** The JSON began with `"shares":1`, and the exit code was 0. A script that goes by the exit code would miss a lost trash, or a lost file in it. `repair -r` did the same.

**Cause:** Only named files set the exit code, so the row was of a file without a name. Such a row could mean two things: a saved file that is out of reach, or the remains of a first save that failed, which no reader needs.
A file in the trash was also left out if none of its shares was within reach.

**Fix:** For such a file with under three shares, the command makes a read. If that shows that the file does not exist, it is left out. Otherwise it is listed, and the exit code is 3.

**Cost:** One read for each such file, which can last until its timeout. A helper file with no share within reach is still left out, since most of those were never made.

**Test:** `tests/simulation/test_checked_trees.py`. On real processes, a trash with two shares gave exit code 0 before, and gives 3 now, until `revive -r`.
