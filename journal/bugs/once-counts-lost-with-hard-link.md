# A rename over a hard link dropped its `once` counts

**Found by:** an independent tester of the core.

**How it showed:** A repeated `--once` through the name, or its cap, was applied twice, and the next number was refused.

**Cause:** The counts went to the new file only if the old one ended.

**Fix:** They go to it in any case, as they are at the rename. What the old file counts later, under its other name, stays its own.

**Cost:** Replacing a hard link reads its file's header.

**Test:** `tests/members/test_once_commands.py`, `test_a_rename_over_a_file_with_counts_is_refused_and_changes_neither`.

**That was not all:** An independent tester of the fix appended with `once` by the name during the rename. A count that lands after the counts were passed on stays with the old file, so the new one refuses the next number.
No edit is lost: it is under the other name. Such an append can land at any later time, and does not say by which name its file was opened. Passing on later counts would thus also take
those of the other name, and drop real edits of the new file as repeats.

**Since 0.6.0** such a rename is refused. See [renaming-once.md](../renaming-once.md).

**A first count could still race it,** until [the second and third cures were joined](first-edit-in-the-wrong-file.md). The file lives on, so the rename made no save of it that would order the two. `tests/simulation/test_counts_and_renames.py` has three such races.

| Cure | Outcome |
|---|---|
| The deciding save reads the file's counts again | Built. It ends one of the three, for one more read. An edit that is on its way still lands afterwards |
| The rename also saves the old file | Not built. The edit would run again on that version, as one through the other name must |
| The edit looks at its name afterwards | Not built. It is in the old file by then, and a name with no pointer gave it only that file's cap |
| No `once` on hard links | Not built. A file does not know its names, and programs that work today would fail |
