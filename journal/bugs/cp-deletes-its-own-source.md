# `cp -r` replaced a source before it had copied it

An independent tester of names found it. Copying a tree one level up lost a file.

**Cause.** A target that was also a source got a new file, which freed the old one.

**Fix.** Such a target waits until that source has been copied. Sources that would replace each other are refused.

**Test.** `tests/members/test_copying_overlaps.py`.
