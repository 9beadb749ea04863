# A later edit overtook an earlier one when the file was replaced between the calls

Found by an independent tester of saving.

**How it showed.** `append(A)` and `append(B)` on one open file landed as B, A.

**Cause.** Order was kept within each file's line. The pointer led B to the new file while A still waited at the old one.

**Fix.** An edit goes on to a successor only behind the call before it (`client/write/order.py`). `drain` waits for the
successor's line too.

**Test.** `tests/simulation/test_replaced_files.py`: `test_a_later_edit_does_not_pass_one_that_waits_at_the_replaced_file`.
