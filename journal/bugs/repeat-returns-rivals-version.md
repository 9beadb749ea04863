# A repeated `once` append with a fresh `if_version` returned a colleague's version

Found by an independent tester of the core.

**How it showed.** A program read the file again after a crash, a colleague saved, and the repeat returned the colleague's version. The next
`if_version` overwrote that edit unseen.

**Cause.** An earlier fix took the current version for the append's own if its parent was the condition. That is true of any next version.

**Fix.** A repeated append names no version. Its record has the offset, and no room for the version's number too.

**Weighed.** Comparing sizes fails if the colleague writes in place. A further section in the header would take most of its spare room.

**Cost.** After a repeated append, a program has to `stat` before its next conditional edit.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_a_repeated_append_with_a_fresh_condition_does_not_name_a_colleagues_version`, which failed
without the fix. The test before it had demanded the version of a repeated append, and now demands none.
