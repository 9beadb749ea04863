# Links stayed dead if a colleague finished an unsharing

**Found by** the tests of interrupted unsharings.

**Seen.** A link in the tree led to a deleted file.

**Cause.** Only the member who began had the notes.

**Fix.** An entry says which file and pointer it was made from. A dead link in the tree is mended by that.

**Cost.** The first member's aliases are not mended by it.

**Test.** `members/test_unfinished_unsharing.py::test_and_one_that_a_colleague_finishes`, which was expected to fail.
