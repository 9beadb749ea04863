# A test of going back read its page too early

Found by a run of all tests on a busy machine, where it then failed three times in four.

**Cause.** The test changes files by commands, and loads the preview at once. While the member's synced folder is still taking those changes in, the page rightly warns that the folder may have unsent ones, and offers to go back. The page does not reload itself, so waiting for other words was in vain.

**Fix.** The test loads the page again until the warning is gone. Its assertions are unchanged.

**Test.** `test_going_back_says_so_if_nothing_can_be_put_back`.
