# A name's history had the later saves of a hard link that it had parted from

**Found by** an independent tester of names.

**Seen.** A colleague's `get --version` printed a private file. A study also found that `rm --final` of the name erased that file's history.

**Cause.** A turn had no end, and erasing followed every file that the pointer had led to.

**Fix.** A turn ends at the next one. Erasing stops at a file that has become another name's pointer. The keys are [another bug](moved-out-before-sharing-stays-open.md).

**Test.** `versions/test_by_name.py::test_a_hard_link_that_has_parted_keeps_its_saves_and_its_history_to_itself`.
