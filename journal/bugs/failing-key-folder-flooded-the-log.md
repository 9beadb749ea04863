# A key folder that could not be synced logged an error for every save

**Found by** an independent tester of [K31's fix](power-cut-hid-a-lost-save.md), which bred it.

**How it showed.** With `fsync` failing in a server's own folder, its log grew by 25 kB in 8 s. In the simulator that lasted up to 30 s, until the periodic sync failed too and the notes were given up.

**Cause.** Each notice tries the sync, and each failure was logged.

**Fix.** A failure is logged once, until a sync has succeeded again. The tries go on, since the fault may pass, and notes that are kept up must be synced.

**Test.** `test_a_key_folder_that_cannot_be_synced_is_logged_once` in `tests/simulation/test_stuck_servers.py`
