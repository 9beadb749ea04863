# Changes reached a read-only link only by the sweep

**Found by:** an independent tester of the synced folder.

**How it showed:** They took minutes, unless a writer had synced the directory.

**Cause:** Only a folder with the write cap made a change log.

**Fix:** A path's `read_cap()` makes it, for the API, `tenfold cap read` and the app alike.

**Cost:** A small file for each such directory. A read cap that is derived from a bare write cap gets none, since that sends nothing, and its reader cannot write.

**Test:** `tests/sync/test_links.py`, `test_handing_out_a_read_cap_gives_the_directory_a_change_log`.

**Undone, and open again.** The fix and its test were part of [another change](save-reaches-moved-file.md), which was undone as a whole.
