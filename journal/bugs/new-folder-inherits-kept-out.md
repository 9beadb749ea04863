# A new folder kept out what a removed one had left out

**Found by:** an independent tester of the synced folder.

**How it showed:** A folder at the path of a removed one, for another directory, neither sent `report.pdf` nor fetched
`data/`.

**Cause:** An earlier fix keeps a copy of `left-out` in the device's folder, named by the folder's path alone.

**Fix:** The device's mark has the index of the directory. A folder with no record drops the copy if its directory is
neither that one nor made from it by `unshare`. The first proposal dropped it whenever the folder had another identity,
which would have sent what was kept out after a restore without `.tenfold-sync`.

**Cost:** The mark has one more field.

**Test:** `tests/sync/test_staying_out.py`, `test_a_new_folder_in_the_place_of_a_removed_one_keeps_nothing_out` and
`test_what_is_kept_out_stays_out_when_the_folder_is_restored_without_its_record`.
