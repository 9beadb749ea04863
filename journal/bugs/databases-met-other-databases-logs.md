# Databases met other databases' logs

An independent tester found both. Earlier fixes had bred them.

**`trash restore`** brought back any log of the right name. A log now belongs to the database that was removed nearest to it, and a rename over that outdates it.

**`cp` into a directory** skipped the check for a log. It now skips only the logs that it copies too.

**Tests.** `versions/test_databases.py::test_but_not_with_that_of_an_earlier_database_of_its_name`, and `members/test_collisions.py`.
