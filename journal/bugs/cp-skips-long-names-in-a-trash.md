# `cp -r` could not copy a long name out of a trash that 0.3.0 had cut off

**Found by:** an independent tester of the fixes to names.

**How it showed:** Following `tidy`'s advice, `cp -r` skipped a name of over 236 bytes and exited with 2.

**Cause:** With its label of 19 bytes, the name is longer than any target allows.

**Fix:** The copy's name is cut to 255 bytes. It keeps the label, which tells it from the others, and the ending.

**Test:** `tests/members/test_trash_commands.py`, `test_a_long_name_is_copied_out_of_a_trash`. A path still holds no such name, which an expected failure
in `test_known_limits.py` shows. It was first removed with this fix, and an independent check had it put back.
