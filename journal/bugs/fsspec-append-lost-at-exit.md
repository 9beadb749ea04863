# Text in mode `a` was dropped when the program ended

An independent tester of the clients found it. The file lacked the text, with no warning.

**Cause.** The binary file was closed under its text wrapper.

**Fix.** Wrappers and compressors are closed first.

**Test.** `tests/members/test_fsspec_saving.py`.
