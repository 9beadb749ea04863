# Overwriting a file from before history destroyed it (K101)

**Found by** a review of the project's documents and journal.

**How it showed.** With history switched on, `put` over an older file left nothing to go back to, unless its member had run `history --on`.

**Cause.** Holders can keep only chunks that were sealed for history, and no save sealed an old file again.

**Fix.** A save that replaces all or most of such a file first saves a resealed copy of the base, which stands for it, and then runs again. Later edits wait behind it, as they do for room in the quota.
A rename over the file does the same before it decides, and `--at` then asks the name's pointer, since the directory may have no history. A time before that copy gives it, with the warning that a file without history gets. The grid's own small files opt out.
If the content has rotted or the copy is refused, the save goes on without it, as history gives way on full disks too. In an outage the save fails.

**A failed attempt.** The first form sealed the file again before any edit but a short append, and was undone:

| What it broke | Now |
|---|---|
| A file with a lost chunk could not be edited or replaced, since the copy went on trying to fetch it | The first sign of rot ends the copy |
| A mount's long or locked append passed for an overwrite, and `tail -f` stopped at the new chunks | The draft is judged by the old bytes that it changes, whichever call made it |
| On full disks a one-byte edit never ended, and emptying the file was refused | Small edits copy nothing, and a refused copy is left out. The endless transfer was most likely the last fault below |
| `cp -r` gave an old directory no history, although other commands did | [Every command does](old-directories-kept-no-history.md) |

**Found by an independent tester of the second form,** and mended:

- A device with less free disk than the old file could not overwrite it. The copy is now left out there too.
- With room for two copies but not three, the save after the copy was refused, since the version that had been read was still pinned. The save now waits 40 s and tries once more, and a mount gives its pin up. Another device that has the file open can still cause that refusal, which has an expected failure. Making no copy there would end it, by losing the old content, which is worse.
- In mending that it showed that an edit which was applied again, behind its own copy, never heard that the copy had failed, and began another.

`File.edit` was first left out, since the grid's own files use it. It now follows the same rule, and leases and registers opt out.

**What is left.** Small edits in place, for which the copy would cost far more than the edit. The failed attempt above covered them. A limit of size would cover only small files, which programs mostly save whole, and not the databases that they edit in place. Devices of 0.6.0 still overwrite for good.

It bred [history for files that were made without](declined-history-came-anyway.md), which is fixed.

**Cost.** The first whole save downloads and uploads the file once more, however little it changes. On full disks each tries that again: 5 s for 120 MB on loopback. The tester measured 100 s for emptying a file of 100 MB on a line of 60 Mbit/s, and appends were held for 33 s.

**Tests.** `tests/versions/test_first_overwrite.py`, and for what is left `tests/keepers/test_open_limits.py`
