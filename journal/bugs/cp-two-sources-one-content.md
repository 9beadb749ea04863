# `cp` gave two sources one content through a link

An independent tester of names found it. A file and a link to it both ended with the second text.

**Cause.** The link's cap had become a pointer, and so seemed to be another file.

**Fix.** `cp` and fsspec compare the file that a link leads to.

**Cost.** A read for each target that is a link.

**Test.** `tests/members/test_copying_overlaps.py` and `tests/members/test_fsspec_overlaps.py`.
