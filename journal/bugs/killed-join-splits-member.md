# After a kill while joining, the invitation worked twice

**Found by:** an independent tester of the app.

**How it showed:** Two computers had different secrets and files, and both said "All is saved".

**Cause:** Only the first save marks an invitation as used, and nothing repeated it.

**Fix:** The app repeats it at each start and before it adds a folder. If the member has usage but this secret has no aliases, it asks for the recovery code.

**Cost:** One read at a start. The command `join` is unchanged: it warns, but a kill leaves no warning.

**Test:** `tests/app/test_true_words.py`, `test_a_joining_that_was_cut_off_does_not_split_a_member`.

**A later find.** A tester saw "'home' already exists" on choosing a folder after such a kill. The page and the repeat both made that alias, and the loser failed. Now either will do. `tests/app/test_joining.py` has the test.
