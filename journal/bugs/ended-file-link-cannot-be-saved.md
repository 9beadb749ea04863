# The copy of a linked file that had ended could not be saved by renaming it

**Found by** a developer, while checking `linked-file-saved-into-a-trash.md` on real processes.

**How it showed.** A member had one file by a link, and its owner deleted or unshared it. The manual and the app advise renaming the copy.
If that was done while `sync` was stopped, the dead link was renamed, and the copy stayed unsaved. A running folder saved it, but reported the old name as failed until it was restarted, as it did after a deletion.

**Cause.** The first plan comes before any file is checked, so it did not know that the link had ended. And only dead links to directories were removed.

**Fix.** A link to a file is read before it is moved. A dead one is removed once its name has left the folder, or, as a tester found missing, has gone to a directory.

**Cost.** One more read when a link to a file is renamed.

**Test.** `sync/test_last_copy.py::test_the_copy_of_a_linked_file_that_has_ended_can_be_saved_or_deleted`.
