# Changes reached a read-only link only by the sweep

**Found by:** an independent tester of the synced folder.

**How it showed:** They took minutes, unless a writer had synced the directory.

**Cause:** Only a folder with the write cap made a change log.

**Fix:** `tenfold cap read` and the app make it when they hand the cap out.

**Cost:** A small file for each such directory. A cap from the API still gets none.

**Test:** `tests/sync/test_links.py`, `test_handing_out_a_read_cap_gives_the_directory_a_change_log`.
