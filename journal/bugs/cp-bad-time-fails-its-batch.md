# One file's time kept its neighbours from being copied

**Found by:** an independent tester of the clients.

**How it showed:** With one file dated after 2261, `cp -r` copied none of the up to 31 small files beside it, on every repeat, and blamed their times.

**Cause:** Small files share their directory's saves, and the times were checked only for the whole batch.

**Fix:** A file's time is checked before it joins a batch.

**Test:** `tests/members/test_repeated_copies.py`, `test_a_time_that_cannot_be_kept_fails_only_its_own_file`.
