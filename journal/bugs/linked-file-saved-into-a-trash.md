# An edit was called saved in the trash of a linked file's owner

**Found by:** an independent tester of the synced folder.

**How it showed:** A colleague had one file by a link. After its owner removed it, their edits went into that trash, and the status said that all was synced.

**Cause:** Only directories got a removal notice.

**Attempt, since undone:** A file whose cap was handed out got one too, in a version that changed nothing else. The folder looked for it when it read the file, and inside each save. Two independent testers found that the notice outlasted a restore by 0.6.0, or an `ln` out of the removed tree, so that a live file was no longer synced. It was also missing for a file that had been hard-linked or replaced.

**Why the folder alone cannot tell:** It has only the file's cap. A removal changes the owner's directory and trash, which that cap does not open. On real processes the file's signed header was the same before and after its removal, and after that of its directory. So a cure needs a new record from the remover, which every restorer must lift. Release 0.6.0 does neither. A notice that ended at the next save would still stop the folder after such a restore, until someone else saved.

The edit is not lost: the folder keeps its copy, and expiry gives a file that was saved meanwhile its name back.
If the owner empties the trash, the folder reports the file as deleted, and renaming the copy saves it (`ended-file-link-cannot-be-saved.md`).

**Test:** `tests/sync/test_last_copy.py`, `test_an_edit_of_a_linked_file_in_its_owners_trash_is_not_called_synced`, is expected to fail.
