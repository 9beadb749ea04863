# A backup of a running folder could have a damaged record

**Found by:** the developers, following a lead of an independent tester of the synced folder.

**How it showed:** After a running folder was backed up and restored with tar, syncing stopped with "synced.db is damaged". No file was lost.

**Cause:** A backup takes the database and its log at different moments, and SQLite plays a log into whatever database is beside it.
A running folder also ended for good if it opened a database that a restore had written only in part.

**Fix:** The database is checked when it is opened. If that fails, its log is dropped, which leaves the record behind the files, as a
power cut may. A folder that is running says that its record is damaged, and keeps trying.

**Cost:** Each start reads the database once more. One that is damaged even without its log must still be deleted, as the message says.

**Test:** `tests/sync/test_copies.py`, `test_a_record_whose_two_files_were_backed_up_at_different_moments_is_one_that_it_has_been` and the next.
