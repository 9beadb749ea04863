# One `mv -f` over both hard links of a file kept no copy

**Found by:** an independent tester of the fixes to names.

**Cause:** A file with another name was not copied, and each of the two moves saw the other's name.

**Fix:** It is copied whatever other names it has.

**Test:** `tests/members/test_replacing.py`, `test_two_names_of_a_file_may_be_replaced_at_once`.
