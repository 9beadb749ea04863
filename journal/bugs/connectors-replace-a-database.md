# WebDAV and fsspec's `mv` replaced a database that a mount had open

**Found by** a developer, looking for other ways to the corruption that restores caused.

**Fix.** They take the mount's lease first, and are refused while a program there has the database locked.

**Tried in vain.** We also refused a database that has a log beside it. An independent tester of the fix copied a folder over its backup: the database was refused, its log was replaced, and the backup lost rows.
A request for one file cannot show whether the log follows. So that refusal is undone, and as on a local disk, whoever replaces a database must see to its log.

**Tests.** In `mount/test_webdav_replacing.py`: `test_a_database_that_a_mount_has_locked_is_not_replaced` and the next.
