# A restore of contents from before 0.5.0 overwrote newer work

**How it showed:** An expected failure. A slow `cp -r` from a backup gives new times, so only the record's hashes of a path's earlier contents tell it from an edit. Release
0.4.0 kept none.

**Fix:** Each path of a record that 0.4.0 has used is marked as having an unknown past, and its first save keeps the version that it replaces in the trash. A save that only appends loses nothing, and does not count.

**Wrong guesses:** First, that only records without the table of hashes need it. Release 0.5.0 added the table, empty, to every record of 0.4.0.
Second, that nothing says which records began that way, so all from before 0.6.0 were marked. A small save to a 2 GB file then uploaded 2 GB in every folder of 0.5.0.
In the test, a change of 3 bytes to a file of 6 MB was refused for lack of quota. But the record does say: 0.4.0 wrote a note `path` at every start, which 0.5.0 neither writes nor removes.

**Why not path by path.** Within a record that 0.4.0 has used, a file that was first synced under 0.5.0 is marked too, since nothing tells it from an older one.

| What might tell | Why it does not |
|---|---|
| The path's row | Both releases encode it alike. It has no date, and the table keeps no order of insertion |
| Its row of times | 0.5.0 adds one for every path at its first pass |
| Its earlier contents | Each is a hash of path and content together, so a path's cannot be listed. Nor would a save under 0.5.0 show that there was none before |
| The file's time or birth | A fetch or an editor's save renews both, and the record has no date of the upgrade |

**Cost:** In a folder that 0.4.0 has synced, one more upload of each file that is ever rewritten, and a refusal if the quota has no room for it. After that first save, a content that the folder does not
remember is an edit, as it is in any folder. Only keeping every file's earlier versions would end that, and these copies with it.

**Emptying a log.** An empty file is an earlier content of most logs, so emptying one at a full quota was refused for lack of room for its copy. Letting it through without a copy
would let a restore empty a file for good. The save itself makes just the room that the copy needs, so the copy now follows it. Meanwhile it lies among the folder's
replaced files, from where a kill or a failure brings it back as a conflict copy.

**Test:** `tests/sync/test_undoing.py`: `test_a_slow_restore_that_gives_new_times_to_contents_from_before_the_upgrade_loses_nothing` and
`test_a_log_that_was_once_empty_can_be_emptied_to_make_room`.
