# Growing logs kept larger files from being synced

**Found by:** an independent tester of the synced folder.

**How it showed:** With 24 open logs, a 200 kB document waited for over 100 s.

**Cause:** Each plan sorted the queue by size, and each log held a worker for 2 s.

**Fix:** The path that has waited longest goes first, and open files have their own workers.

**Cost:** None.

**Test:** `tests/sync/test_all_synced.py`, `test_small_files_that_keep_changing_do_not_starve_a_larger_one`.
