# A mistyped encoding replaced a ZIP archive with an empty one

Found by an independent tester of the connector, with `fsspec.open("zip://a::tenfold://...", "w", encoding="utf-9")`.

**Cause.** The member had been begun when the text wrapper raised. The `with` block was never entered, so nothing told the archive of the failure, and it was saved when it was collected.

**Fix.** A failure to open a member counts as a failure in its block.

**Test.** `test_so_does_a_member_that_cannot_be_opened`, which fails without the fix.
