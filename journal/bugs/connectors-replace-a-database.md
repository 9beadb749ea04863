# WebDAV and fsspec's `mv` replaced a database that a mount had open

**Found by** a developer, looking for other ways to the corruption that restores caused.

**Fix.** They take the mount's lease first, and are refused while a program there has the database locked.

**Tests.** `mount/test_webdav_replacing.py::test_a_database_that_a_mount_has_locked_is_not_replaced`.

## They also replaced a database whose log stayed

**Found by** the same developer, and listed as a limit until a review of the limits pointed out that `put` refuses it. SQLite played the old log into the new database.

**A first try failed.** It refused a database that had a log beside it. An independent tester copied a folder over its backup: the database was refused, its log was replaced, and the backup lost rows.
A request for one file cannot show whether the other follows.

**Fix.** The rule now holds both ways, in one place (`client/directory/databases.py` and `database_uploads.py`), for `put`, `cp`, `mv -f`, the app, WebDAV and fsspec. Neither half of a pair is replaced alone, so a copy of one file at a time leaves the old pair whole.
A call that has both replaces each database and then its logs, so a refused database stops its own.
A first version did all logs last. A tester of the fix had one database refused, which left the others beside their old logs. Three ways around the rule are closed too:

| Way | Now |
|---|---|
| The database is emptied first | That is refused like any other content |
| It is deleted first | A log that was last saved before that deletion refuses the new database |
| A new log arrives before its database, beside an old one that had none | It is refused unless that database was saved in the last ten minutes |

A tester of the fix showed that rclone's defaults met the last row within those ten minutes, since it sends both files at once. WebDAV now holds a log back while its database is being uploaded, or for 2 s if that has yet to begin, and refuses it if that upload fails.

**Not taken.** Moving the old log to the trash loses rows silently if the new log came first. Remembering which logs a server has itself received cannot tell "database, log; database" from "database; log, database".

**Cost.** A tool that copies one file at a time can no longer refresh a backup of a database together with its log, until the old log is deleted. Saving a database, a log or an empty file looks up a few more names.

**Left.** If a database is uploaded, and within ten minutes a second one's log and, more than 2 s later, that second database, the last is refused, and the first lies beside a foreign log until it is removed. A rename of a database to a free name is not checked, since a pair may be renamed in either order.

**Open.** A tester of the fix copied a pair in one call, with quota for the database but not for its log. The new database was left beside the old log, with only the quota's error. An outage or a kill between the two saves would do the same.
Emptying or removing the old log first would leave a sound database. It was not tried: `cp` skips a log that is unchanged, and a COPY under a lock expects the log's version, so either could then lose a good log.

**Tests.** In `mount/test_webdav_replacing.py`: `test_a_database_is_not_replaced_while_its_log_stays` and the four after it.
