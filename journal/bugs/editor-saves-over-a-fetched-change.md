# An editor's save overwrites a change that has reached the folder since it opened the file (K102)

**Found by:** a review of the known limits.

**How it showed:** No conflict is made, and only history has the colleague's version.

**Cause:** The folder sees the fetch, and later a write. What the editor had in memory is nowhere on the disk.

**Attempt:** A fetch gave the file an access time just before its own time, and the folder read with `O_NOATIME`. A write to a file that nobody had read since became a conflict copy. On real processes, on ext4:

| After the fetch | Result |
|---|---|
| The editor saves its old text in place | Both are kept, and the test below passes |
| The same, after a `grep -r`, which stands for any indexer or backup | The colleague's change is overwritten |
| The editor saves by renaming, as most do | Overwritten: the access time has gone with the old file |
| A program writes the file anew, as `>` or `cp` does | A needless conflict, and the member's file loses the name. One of the 49 tests in `test_once.py` and `test_times.py` failed so |

Notices of reads would mend the third row while the folder runs, but not the second or the fourth. It was not kept.

**Why a folder cannot tell:** Take two histories: the editor reloads the change and the member removes it on purpose, or an indexer reads the change and the editor never does. Both make the same calls on the file and leave the same bytes, and only the second needs a conflict. The caller's name does not help, since editors read through helpers, and read to compare without reloading. So the only safe rule makes a conflict of each first edit after a colleague's, and members could not take turns. History keeps the overwritten version.

**Test:** `tests/sync/test_limits.py`, `test_an_editor_that_has_an_old_version_open_overwrites_no_colleagues_change`, is expected to fail.
