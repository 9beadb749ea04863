# `stat` of a name never changed while the file was open

An independent tester of the connectors found it. `rsync -a` left a backup old.

**Cause.** The name led to the open node, which shows its own version.

**Fix.** A lookup that is due asks the grid, and gives the name a new node if the view is out of date.

**Cost.** A round trip, at most once a second, for a lookup of an open file.

A second tester found that an appender on the old node was then overlooked. Its writes are now saved before an open,
a rename, a link or a new time under that name.

**Test.** `tests/mount/test_open_files.py`.
