# A slow restore left half of a deleted file under its name

**Found by:** an independent tester of the synced folder.

**How it showed:** A restore was halfway through a file that had been deleted since the backup, and the half was sent. Then the restore
finished the file and put back `.tenfold-sync`. The half replaced the whole on every device.

**Cause:** The restored record knew nothing of that save, so the half passed for a colleague's version.

**Fix:** Before a new file is sent while it is still being written, the device's own folder notes hashes of its path and content.
If the grid has exactly that content, and the folder's file starts with it, the folder's file is a plain edit.

Noting only the file's identity would have undone a colleague's shortening of it. Without telling `copies.py` that this device added the
file, its old time passed for a restore's again, and it was fetched without end.

A half that was closed, as when a restore is killed and run again, still replaced the whole. It looks like a shorter file that the member has made
anew, which a restore must not overwrite. So both are kept: if a restored file meets a new one on the grid that is only its start, it becomes a conflict copy.

That left the name to the half. But the doubt is only about a colleague's file: one that this folder sent has been overwritten here by the restore anyway.
So the device notes a hash of every version that the folder sends. If the start is among those, the whole takes the name and the start becomes the copy, unless it is empty.
The version's author would not do, since that may be the member's other device, rotating a log.

**Cost:** One small write for each save of a new file that is still open. Only the last 1,000 such files are remembered. Every save appends 24 bytes, up to 5 MB.

**Test:** `tests/sync/test_undoing.py`, `test_a_slow_restore_leaves_no_deleted_file_cut_short` and the next, and
`test_a_restore_that_was_killed_and_run_again_leaves_no_deleted_file_cut_short`.
