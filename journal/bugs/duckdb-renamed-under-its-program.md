# A synced folder renamed a DuckDB database under its program

**Found by** an independent tester of the synced folder. Release 0.6.0 has it too.

**How it showed.** A colleague renamed a database that a program here had open. Later commits went to a log under the old name, and after a kill the database lacked them, while both folders said "synced".
If its directory was renamed, every commit failed. A read-only connection's database was replaced under it.

**Cause.** Only a lock that starts at SQLite's lock bytes counted. DuckDB's starts at 0.

**Fix.** A lock from byte 0 on a DuckDB file counts too, wherever a database is renamed, replaced or deleted. The rename of a log that 0.6.0 has synced waits for it as well.
The tester found the same when a folder renamed a database that a mount had open, with no log yet. The folder now asks for its lease, and before it moves a directory, for that of each database there. A first version went by sizes alone, and another tester found that any locked file then held the move up.

**Cost.** Such changes wait until the program has closed the database. Moving a directory takes a read or two for each file in it whose size is a multiple of 512.

**Test.** `sync/test_duckdb.py`, from `test_nor_is_it_renamed` on.
