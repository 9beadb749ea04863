# The cleaner turned a passing read error into lasting loss

Found by an independent tester of disks.

**How it showed.** After 15 s of EIO while other files were deleted, four untouched files were damaged on all ten servers.

**Cause.** The cleaner copied the zeros of a failed read to a new pack, and removed the sound one. Folding did the same to a map,
as the tester had suspected: the new test lost 724 chunks that way.

**Fix.** Both use reads that report an error, or bytes that are not there. The region stays as it is, and the cleaner leaves the
pack for ten minutes.

**Cost.** A pack with a lasting bad sector keeps its space for as long as something live points there.

**Test.** `tests/store/test_read_errors.py`: `test_the_cleaner_leaves_a_pack_that_it_cannot_read_and_empties_it_later`,
`test_a_map_that_cannot_be_read_is_not_folded_into_an_empty_one`.
