# `mv` and `cp` put a log beside a database that they then left alone

**Found by** an independent tester of the clients.

**Seen.** `mv -f x/db x/db-wal y` moved the log, and refused the database because of it. `cp -r` was refused for a database that a mount had open, but replaced its log. Both lost commits.

**Cause.** Each name was handled by itself, side by side.

**Fix.** A log goes only once its database has. Replacing a log takes its database's lease too. A database that is open no longer stops the rest of a copy.

A first version moved the logs as a part of their database's move. Another tester showed that a missing name, or a kill and a repeat, then left them behind. Now each waits for it, and stays only if a database does.

**Not changed.** A database that is copied to a free name meets any log that is there, as on a local disk. That log may be its own, copied just before.

**Tests.** `members/test_collisions.py::test_a_log_is_moved_only_after_its_database`, and `versions/test_databases.py::test_so_are_its_logs_by_a_copy`.
