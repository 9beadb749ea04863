# ZIP archives that a program does not close itself can be lost or partial

**Found by** an independent tester of the fixes to fsspec, and by a check of the tests that went with [an undone fix](bug-unclosed-archives-lose-members.md).

**How it shows, and why.** fsspec finishes an archive when it is collected, where nothing can be raised and the program's outcome is unknown.

| The archive | Result |
|---|---|
| Is collected on fsspec's event loop, where no blocking save can run | Not saved; an error is printed |
| Is collected while an unrelated exception is handled, which passes for its own failure | Not saved; an error is printed |
| Is closed after its last member has failed and the failure was caught | Not saved, in silence |
| Has a text member in mode `a` that is open at exit | That member is empty |
| Is open at `sys.exit(1)` | Saved with the members so far |
| Has a member that failed inside `fs.open`'s block | Saved with half of that member |
| Is abandoned but still held, as by a kept exception, while a retry saves a whole one | It replaces that one at exit, in silence |
| Is added to by two programs at once | One program's members are lost |

**Tried in vain.** Saving only at a `close` ended the partial archives, and made clean programs lose their archives, so it was undone. Nothing was tried for the other rows.

**Test.** `tests/members/test_fsspec_known_limits.py`, all expected to fail.
