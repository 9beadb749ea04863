# fsspec's `get` stopped at a symlink, and wrote through local ones

A tester's lead, which the fixer of the connectors reproduced on real processes. `fs.get(recursive=True)` of a tree with a symlink raised halfway, so such a tree
could not be fetched. And a symlink in the local folder was followed. After `tenfold cp -r` had made one, a colleague could give its name to a file or directory,
and the next `get` overwrote whatever it led to.

**Cause.** `get` treated each place like a path that the caller had typed.

**Fix.** Under the folder that it is given, `get` makes symlinks, and refuses to write through one. It makes none at a place that the caller has named,
since fsspec's caches would then read a local file of the colleague's choice.

An independent tester showed that the fix missed `get` behind `simplecache::` and `filecache::`, which plan the copy themselves and fetch file by file.
They now pass the whole call on.

**Cost.** A symlink of the user's own under that folder is refused too.

**Test.** `tests/members/test_fsspec_overlaps.py`.
