# `fs.rm("CAP/**")` deleted the directory and its trash for good

An independent tester of the clients found it. Nothing could be restored, and the cap was dead.

**Cause.** `**` also matches its base, and removing a bare cap is final.

**Fix.** A directory that is given by its bare cap is only emptied, into its trash. `CAP/` is refused.

**Cost.** fsspec can no longer delete a whole tree by its bare cap.

**Test.** `tests/members/test_fsspec_overlaps.py`.
