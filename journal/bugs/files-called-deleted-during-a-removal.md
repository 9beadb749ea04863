# During a removal, files were called deleted, or left out with no error

**Found by** independent testers of sharing and of the connectors, on real processes.

**Seen.** While the owner removed someone else, `cp -r` and `ls -r` said "deleted", a new link lacked many files, DuckDB counted a third of the rows, and `get --follow` ended. WebDAV said 404 for directories that existed, so `rclone copy --update` overwrote newer files.

**Cause.** Each listed a directory, and then used the caps that it had found. A cap that says "deleted" was taken for a file that is gone, though its name had a fresh key by then.

**Fix.** `by_name`: a file is gone only if its name, looked up afterwards, still has that cap. Listings, walks and sizes go through it. Writes of WebDAV and `cp` repeat the one step that was overtaken, which has had no effect. Repeating a whole WebDAV request was rejected, since a `PUT` with a condition would then fail on its own save.

**Cost.** One more lookup after "deleted". WebDAV's `COPY` looks each file up by its whole path.

**Left.** Nothing can be moved between directories during a removal.

**Tests.** `sharing/test_lasting_ids.py`, `sharing/test_overtaken_writes.py` and `sharing/test_interleaved.py`.
