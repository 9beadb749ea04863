# `catch-up` signed a roster of nine servers

**Found by** an independent tester of the operator's tools.

**How it showed.** Two copies of the folder each retired another of eleven servers. `catch-up` and `publish` succeeded, and files were saved with nine shares.

**Cause.** Only `retire` counted the servers that remain.

**Fix.** `catch-up` refuses likewise, until another server is admitted.

**Cost.** Until then that folder can publish nothing.

**Test.** `tests/keepers/test_namesakes.py::test_two_copies_retirements_do_not_leave_nine_servers`
