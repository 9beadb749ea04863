# Lists and synced folders below the top were not seen

**How it showed:** A shared directory's `.tenfoldignore` said `.env`. A member who synced the directory above sent theirs to every colleague, with no warning.
And a private synced folder inside a shared one was sent whole, even what its own list left out.

**Cause:** Both `.tenfoldignore` and `.tenfold-sync` meant something only at the top of a folder, but one member's top is another's subdirectory.

**Fix:** A list applies to the directory that holds it. All that protected the top list now goes by directory: asking the grid before a file is sent, waiting
while a list is fetched or unusable, and keeping lines that a colleague has withdrawn, which follow a rename of their directory. A directory that holds a
`.tenfold-sync` is left out.

| Choice | Why |
|---|---|
| Any list that leaves a path out wins, where git lets the deeper one decide | A colleague could otherwise write `!.env` in the shared directory |
| The scan reads a list as it enters its directory | Searching for lists first would walk the whole tree for each change. Reading them afterwards would hash all of `node_modules` once |
| An inner folder is left out, and not reported like another disk | That would fail every pass of the outer folder for good |
| It is noted like anything left out, and needs a release | Otherwise `rm -r` of the inner folder, or deleting its `.tenfold-sync`, would send what is left |

**Cost:** A pass that sends something asks for the list's name in each directory above it, in one round, where it asked in the top alone.

**Test:** `tests/sync/test_nesting.py`.
