# Replacing a sparse file by a shorter dense one took the last fifth

Found by an independent tester of the fixes to saving and the store.

**How it showed.** Every disk filled. The tester also showed the opposite, which [the first fix](holes-take-the-last-fifth.md)
had caused: a same-size `put` onto a file that had had a removal was refused there.

**Cause.** Holes were looked for only if the file did not shrink, and then every one counted.

**Fix.** Only a removal's few chunks pass, and a file with a table that is written anew, unless a sample shows it to be sparse.

**Test.** `tests/simulation/test_room_on_disks.py`: `test_a_shorter_version_may_fill_only_holes_that_removals_left`.
