# Another user's open file was replaced, and its writes were lost

**Found by:** an independent tester of the synced folder.

**How it showed:** A logger under another uid held a file open. A colleague's edit replaced it, and the old inode was
deleted a moment later.

**Cause:** Linux refuses a lease on another user's file, and that refusal was read as "not open".

**Fix:** The answer has three values. A replaced file that may be open is kept until the machine restarts, or for 30
days, and comes back as a conflict copy once it is written to. Holding up the fetch was rejected, since nothing would
ever end that wait. One file that cannot be cleared no longer stops the rescue of others.

**Cost:** The space of such files.

**Test:** `tests/sync/test_files_in_use.py`, `test_what_is_written_to_another_users_replaced_file_comes_back`.
