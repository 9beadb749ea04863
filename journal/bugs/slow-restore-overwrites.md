# A slow restore or emptying of a running folder overwrote and deleted files everywhere

**Found by:** reading the fix for a fast restore, which waits a minute at most.

**How it showed:** An older file was put back, or a file was moved to a slow disk, and nothing followed for a while. The
save replaced a colleague's newer version for good, and the deletion reached every device.

**Cause:** Until `.tenfold-sync` is put back or the last file goes, the folder sees exactly what it sees when the member
runs `cp -p old f` or `rm f`. Those must be followed, so no wait is long enough.

**Fix:** Both are followed, and undone once the folder knows. Before a save that may be a restore's, the grid's version is
copied into the trash. The device's folder notes those copies and the deletions, and they are brought back when the
folder turns out to be emptied or restored. After a restore has shown, the backup's contents and the deletion of files that are
newer than the backup are not followed for an hour.

Making such a save a conflict at once was rejected: choosing a conflict copy by renaming it over the original usually
goes back in time too, and would never end. The newer version gets its name back only if the file has just what the
backup has. Anything else may have been meant, so the newer then comes back beside it.

A tester of this fix first found four faults. At a full quota the copy blocked a one-byte undo for good, and it pushed deleted files out of
the trash. It now makes no room, and the save goes on without it. An inbox whose last file was deleted got all of the hour's back, so an
arrival now ends an emptying. After a folder was moved to another disk, deleting a colleague's old file was undone, so only
what was there at the start is spared. Two more followed. A restore redid an edit that had been undone on purpose before other work, which now
gives a conflict copy. And an edit after a deletion did not count if one pass sent both, so a deletion is now dated by its directory.
The copies also filled the quota, so that a later save pushed out a deleted file. They now give way first.

A second tester found that old trash then left no room for a real restore's copy. So trash now gives way if the file has an older
time. It did for a slow rewrite too, until that tester's dumps evicted a deleted file. A full local disk also blocked an undo, and was made to prevent only the copy.

That left the loss at a full quota or disk. Nothing tells an undo from a `cp -r` restore, so one of them must suffer, and the save is now
refused until its copy is kept. Trying that showed a second way to the same loss: the next copy, or the save itself, pushed a kept version out
of the trash. Those that may still be put back no longer give way to the folder's own saves. A copy for an undo made no room at all, so earlier copies would have
filled the quota and blocked every later undo. They now give way to it. Keeping the version on the local disk instead was
rejected: `rsync --delete` removes it from `.tenfold-sync`, and the device's folder holds no content.

**Cost:** With no room for a copy, an undo or a file with an older time waits for room or for `tenfold put`, and a slow rewrite until it is closed. Such a save uploads the replaced version whole, and that stays in the trash for 30 days. Deleting a file on
purpose and emptying the folder within the hour, with no edit between, cannot be told from a slow emptying, so that file
comes back too. An editor's undo and a `git checkout` pay that upload too. A restore that gives new times is missed if the
record has no hash of the old content, as for a backup from before the upgrade: it is then an edit in every way.
No rule can mend that. Release 0.4.0 kept no trace of the content, so the disk, the record and the grid are the same as after the member has typed it, and the backup's
record arrives only after the save. Only a copy of every version that any save replaces would keep it, which is an upload of the whole file for each edit.

**Test:** `tests/sync/test_undoing.py`.
