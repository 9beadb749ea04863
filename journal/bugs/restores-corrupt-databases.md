# Restores corrupted SQLite databases

**Found by** an independent tester of the connectors.

**Seen.** A spent log came back beside an older version of its database. A restore under an open connection corrupted it, or lost the commits that followed.

**Cause.** Each file's version was chosen alone, and a restore took no lease.

**Fix.** A log comes back only if it and its database are both of that very time, and after the database. Other logs go to the trash, also in a single file's restore. Restores, `put`, `cp` and `mv -f` hold the mounts' lease or refuse, and the last three refuse a database with a log beside it.

**Cost.** A restore asks for the lease of each file that it changes. `put` and `cp` ask only if the new content is a database or a pipe.

**Test.** `versions/test_databases.py`. DuckDB is tested only by its file's first bytes.

Two more testers found that the refusal for a log did harm: a second `cp -r` refused the database and replaced its log. Now only commands that change one named file refuse so (`members/test_collisions.py`).
A database that had been renamed with its log was also restored without it, which is mended. `trash restore` brought a database back without its log, and `--all` later put that log beside newer content. A log now comes with its database, and stays if that has been saved since.
