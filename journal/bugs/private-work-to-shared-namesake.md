# Offline work was sent to a shared directory that had taken its directory's name

**Found by:** an independent tester of the synced folder.

**How it showed:** `mv plans` away, `mkdir plans` and `cap read` on the grid, while the folder had edits there.

**Cause:** Another identity on the grid was doubted only for links. And a release held for whatever directory later got the name.

**Fix:** Any shared directory with another identity is doubted, unless `unshare` made it from the old one. A release is used up once it is recorded.

**Cost:** A question.

**Test:** `tests/sync/test_links.py`, `test_private_work_is_not_sent_to_a_shared_directory_that_has_taken_the_name`.
