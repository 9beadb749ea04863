# A line that another shell appended to a list matched nothing, and its secret was sent

**Found by:** an independent tester.

**How it showed:** UTF-8 after UTF-16, UTF-16 beyond Latin-1 after UTF-8, a second byte order mark, or bare carriage returns.

**Cause:** The whole list was decoded one way, and zero bytes were dropped.

**Fix:** A list with mixed encodings counts as unusable, so nothing new is sent and the status says why. Marks and returns are read on each line.

**Cost:** A UTF-16 list with a letter that has the byte 10, such as 上, must be saved as UTF-8.

**Test:** `tests/sync/test_staying_out.py`, `test_a_line_that_another_shell_has_appended_lets_nothing_out`.
