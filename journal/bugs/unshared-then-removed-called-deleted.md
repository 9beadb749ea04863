# A file that was unshared and then removed was called deleted for good

**Found by** an independent tester of the rule for last copies (`share-freed-without-notice.md`), which had bred it.

**How it showed.** An owner unshared a directory inside a share, and removed one of its files. A colleague's folder kept its copy, exited with 1, and said that the file had been deleted for good. It was in the trash.

**Cause.** The folder asked only about the key that it knew, and `unshare` ends that key.

**Fix, of the words only.** The message now names both causes. The copy still stays until the member deletes it.

**Attempt, since undone.** If the key had ended, the folder looked in the trashes for the file's name, and deleted its copy if a file there had exactly the same content. That followed the removal.
But a tester showed that the member's own former directory of the link's name, about to expire, passed for the file, so that a last copy left the folder.
Looking only in the share's trashes mended that case. Still, an older namesake there passes in the same way, and may go a moment later with the rest of the share.

**Why it stays.** A file's copy does not record which key it had, and a read cap opens no trash. The unsharing is no proof either, since an owner may unshare a directory and then end the share.
Undoing the rule for last copies would bring back their loss, which is worse.

**Test.** `sync/test_last_copy.py`, from `test_a_file_that_gets_a_new_key_and_then_goes_to_the_trash_is_no_last_copy` on. Those of a new key are expected to fail. Those of namesakes pass.
