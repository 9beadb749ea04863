# Edits that judged by their base shared a version with others

**Found by** an independent tester of the core, on real processes, with no fault.

| One program, at once | What happened |
|---|---|
| Appends, and restores a hard link of the file | The version with the line was signed as unchanged, so an older `if_version` overwrote it |
| Removes an empty directory, and makes a file in it | Both succeeded, and the file went with the directory |
| Moves a file onto one that it appends to with `once` | The file's cap ended, and the repeat was applied again |
| Appends, and calls `update` | History lacked confirmed lines |

**Cause.** Queued edits shared a version unless their caller opted out. `File.edit` did not, and some thirty callers looked at the draft's base, or stood for it, as if the draft held nothing else.

**Fix.** The default is reversed. Only writes, appends, splices, truncations to a size above zero and edits of a directory's rows without a `check` are `batched`.
Other devices' combined appends join only those, or a `commit` that says that it appends. As a second guard, `Author.sign` drops the mark "unchanged" from a version whose size or root differs, unless it was only sealed again.

**A bug in the fix.** It dropped the line that gave an edit with `if_version` a version of its own, so a conditional write overwrote the one queued before it. An independent tester found that within a quarter of an hour.
No test had covered it, and the seeded one seldom put two such calls side by side. It now has rounds of small edits alone.

**Cost.** Concurrent calls of `edit` or `truncate(0)` on one file take a version each, up to four at a time.

**Tests.** `tests/simulation/test_own_versions.py` and `test_racing_calls.py`.
