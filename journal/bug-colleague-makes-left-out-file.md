# A colleague who removes a line and makes its file gets what is written there

**Found by:** the developers, in a review of what a withdrawn line covers.

**How it shows:** A colleague takes `*.key` out of `.tenfoldignore` and makes `bank.key`. It arrives in the member's folder, and what the member then writes into it is sent.

**Cause:** A withdrawn line holds for new files and directories. This is an edit of a synced file.

**Still open:** It looks exactly like a team that has begun to share such files. Keeping each of them out until it is released, as is done for
directories, would close it. That would also stop colleagues' files from arriving after any line is removed, and has not been built.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_a_colleague_who_removes_a_line_and_makes_its_file_gets_nothing_that_is_written_there`, expected to fail.
