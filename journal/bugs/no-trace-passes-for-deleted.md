# A file on missing disks passed for deleted

**Found by:** a trial that started all ten holders of a file on empty folders, and read the file through a pointer.

**How it showed:** "The file has been deleted", though it was back with the disks.

**Cause:** `UnvouchedError` is a `NotFoundError`, and the code that follows pointers turned every one of those into `DeletedError`.

**The same elsewhere:** About 110 places catch `NotFoundError`, and each was read. A lost directory passed for empty, so a rename onto it deleted it for good.
fsspec raised `FileNotFoundError`, WebDAV said 404, and a mount showed a size of 0. `conflicts` and `unshare` left a lost conflict out, and `tidy` said nothing.

**Fix:** A pointer gives its successor's own error. The places that take "not found" as proof now ask inside `vouched()`, which makes this case plain unavailability.

**Weighed:** Making `UnvouchedError` no `NotFoundError` would be safe by default. But after lost disks, every trash, lease, log and list of names that was never made gives this error too.
About half of the places would have had to accept it again, and each one that was missed would stop an ordinary command for good.

**Walks** at first still took such a directory for an empty one, so that it would not stop the trash. A trial then took the ten disks of one subdirectory away, on 14 real servers:

| Command | Result |
|---|---|
| `ls -r`, `cp -r`, `check -r`, `sync --once` | Exit 3, naming the directory. A folder that had its files kept them |
| fsspec's `find`, `walk`, `du`, `glob`, `get` | `UnavailableError` |
| `unshare` | Exit 5, and a repeat finished it once the disks were back |
| `rm -r`, and a later restore | Whole |
| `usage` | Exit 0. The total comes from the servers and not from a walk; the trash's part is what could give way now |
| `trash list`, `trash empty` | **Exit 0**, without what was under the directory |
| `rm -r --final` | **Exit 0.** It deleted the directory unread. With the disks back, a file under it kept its cap and had no name |

The wrong guess was that only housekeeping used this walk. Now the walk raises, as it does at a directory of an earlier era, and expiry and giving way skip both alike.
A final removal looks through the tree first. Having the freeing itself fail was weighed: a discarded row does not say whether its directory was ever made, so a dead `mkdir` would leave one for good.
Looking every time took a deep tree past its limit of steps, so a device looks only if it has heard of a loss, as it has once it has met such a directory.
That misses disks that go during the removal, and a directory in an inner trash whose group the device has not heard from. `revive -r` gives up such a directory in the trash, since no path leads there.
`trash list` also left out a removed file on missing disks, as if it were deleted. It now lists it, with a size of 0.

**Later, the freeing itself was made to fail,** since no look beforehand can cover disks that go afterwards. Its rows stay, so the removal is finished when the disks are back, or after `revive -r`.
The dead `mkdir` needed only a flag: a directory's row that goes from expected to discarded says that it never had a name. A trash that its directory's header vouches for had been passed over too, and now stops the freeing alike.
The look beforehand stays, so that the usual case changes nothing, and no longer depends on what the device has heard. It shares its reads with the search for hard links,
and a trash that was never made is not looked for a second time, so the deep tree is within its limit.
Random histories then found one more way to delete a directory unread: a final removal deleted an unfinished copy of it, and `unshare` then closed the original. Now the original goes first, and if it is found closed, its copy is emptied.

**Cost:** Such a file can be removed by the command, but no longer on a mount, and a detailed listing of its directory by fsspec or WebDAV fails, as with any unavailable file.

**Tests:** `tests/members/test_missing_disks.py`, and `test_a_successor_that_may_be_on_missing_disks_is_not_called_deleted` in `tests/simulation/test_replaced_files.py`.
