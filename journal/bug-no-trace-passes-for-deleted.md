# A file on missing disks passed for deleted

**Found by:** a trial that started all ten holders of a file on empty folders, and read the file through a pointer.

**How it showed:** "The file has been deleted", though it was back with the disks.

**Cause:** `UnvouchedError` is a `NotFoundError`, and the code that follows pointers turned every one of those into `DeletedError`.

**The same elsewhere:** About 110 places catch `NotFoundError`, and each was read. A lost directory passed for empty, so a rename onto it deleted it for good.
fsspec raised `FileNotFoundError`, WebDAV said 404, and a mount showed a size of 0. `conflicts` and `unshare` left a lost conflict out, and `tidy` said nothing.

**Fix:** A pointer gives its successor's own error. The places that take "not found" as proof now ask inside `vouched()`, which makes this case plain unavailability.

**Weighed:** Making `UnvouchedError` no `NotFoundError` would be safe by default. But after lost disks, every trash, lease, log and list of names that was never made gives this error too.
About half of the places would have had to accept it again, and each one that was missed would stop an ordinary command for good.

**Left as it is:** A walk of a member's trees passes over a lost directory, as it does over one of an earlier era. Otherwise one such directory would stop the trash.

**Cost:** Such a file can be removed by the command, but no longer on a mount, and a detailed listing of its directory by fsspec or WebDAV fails, as with any unavailable file.

**Tests:** `tests/members/test_missing_disks.py`, and `test_a_successor_that_may_be_on_missing_disks_is_not_called_deleted` in `tests/simulation/test_replaced_files.py`.
