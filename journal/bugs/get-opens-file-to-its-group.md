# `get` onto a file with an ACL opened it to its group

An independent tester of devices found it. The group could read a private file.

**Cause.** The mode was copied without the ACL, whose mask then became the group's rights.

**Fix.** `get`, `cp` and fsspec use the synced folder's code, now `base/system/attributes.py`.

**Test.** `tests/members/test_copying_overlaps.py`.
