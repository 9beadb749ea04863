# A colleague who removes a line and makes its file got what was written there

**Found by:** the developers, in a review of what a withdrawn line covers.

**How it showed:** A colleague took `*.key` out of `.tenfoldignore` and made `bank.key`. It arrived in the member's folder, and what the member then wrote into it was sent.
Renaming a file or a directory to such a name did the same, as did a symlink, or the member's own rename.

**Cause:** A withdrawn line held only for new files and directories. These were edits of synced files.

**Fix:** A withdrawn line holds as any other does, on both sides, until the member releases one thing that it names. That replaces the separate rules for new files,
directories and conflict copies. Letting the file arrive and holding back its edits was rejected: the colleague could rename or delete it, or make it a
conflict, and each of those sends an edit by another way.

**Cost:** After a line is removed on purpose, the files that it named reach each other device only after one `--release` there. Its status lists them.

An independent tester of the synced folder reported two more cases of this cost. Neither loses or sends anything, and both are meant:

- A folder with a read cap needs the release too. The rule does not depend on the cap.
- Files that the unreleased commit `f70b7a55` had synced under a withdrawn line are kept out after an upgrade, and need a release each. An edit made meanwhile becomes a conflict copy, and a deletion is undone.
  No release has withdrawn lines, so an upgrade from one is not affected. Letting such files through would keep this very leak for them.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_a_colleague_who_removes_a_line_and_makes_its_file_gets_nothing_that_is_written_there` and the next.
