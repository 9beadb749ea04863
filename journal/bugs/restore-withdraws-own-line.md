# A restore turned a line that the member had removed into a withdrawn one

**Found by:** an independent tester of the synced folder.

**How it showed:** A member took `*.pdf` out of the list, synced PDFs, and restored an earlier backup of the folder. The PDFs did not come back, and the status listed them as kept out.

**Cause:** The restored folder fetched the member's own later list, which looked like a colleague's change.

**Fix:** The device's spare copy has the list from before the restore. If the first change after it leads back to just that, and the backup is of this very folder, no line is withdrawn.

In any other case the line holds until one `--release`, as it does for one that the member removed on another device. So it does if the list has changed again since, or the folder is stopped before it has fetched the list.
A tester saw it on a second restore of one backup: the first has made the folder another one, whose spare copy cannot be told from that of a folder that was set up afresh and never knew the line.
Remembering every line that the member has ever removed was rejected: a restore may be meant to bring the line back, and a colleague could then take it out unseen.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_a_restore_does_not_withdraw_a_line_that_the_member_has_removed`.
