# A failed whole save kept `leave` from returning

**Found** by an independent tester of history, on real processes. A save had reached two holders, and one of them could not leave until each file was saved again.

**Cause.** Our rule for hand-overs. The leaver freed its copy of the saved version, which the failed one names, and so shelved it. The successor called it current, which is no proof for an earlier version.

**Fix.** If that version is still the leaver's newest saved one, the proof for a current version frees it.

**A wrong guess** was not to keep a copy that leaves while it is the saved version. That also happens when seven acknowledge a later one, and would have lost history.

**Test:** `tests/versions/test_handing_over.py::test_nor_a_leaver_that_a_failed_whole_save_has_reached`.
