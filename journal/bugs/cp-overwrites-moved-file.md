# `cp -r` overwrote a file that had been moved out of its target

An independent tester of devices found it. An archived report got the new report's content.

**Cause.** It wrote to the cap from a listing that could be hours old.

**Fix.** The whole path is looked up again before a file is written, and after a long upload.

**Cost.** A round trip for each changed file, and for each batch of new ones.

**Test.** `tests/members/test_copying_overlaps.py`.
