# A file that was unshared and then removed was called deleted for good

**Found by** an independent tester of the rule for last copies (`share-freed-without-notice.md`), which had bred it.

**How it showed.** An owner unshared a directory inside a share, and removed one of its files. A colleague's folder kept its copy, exited with 1, and said that the file had been deleted for good. It was in the trash.

**Cause.** The folder asked only about the key that it knew, and `unshare` ends that key.

**Fix.** If the key has ended, the folder looks in the share's trashes for the file's name, or that of a directory above it. It deletes its copy only if the file there has exactly the same content.
Neither the name nor the unsharing is proof: a namesake may be in the trash, and an owner may unshare a directory and then end the share.
A first version also looked above the share. A tester showed that the member's own former directory of the link's name, about to expire, then passed for it.

**Left.** A file's copy does not record which key it had, and a read cap opens no trash. So the folder still keeps its copy of a file that was unshared and renamed, or edited, or in a read-only share. The message now names both causes.
Undoing the rule would bring back the loss of last copies, which is worse.

**Cost.** One download of the removed file, if its size is the same.

**Test.** `sync/test_last_copy.py`, from `test_a_file_that_gets_a_new_key_and_then_goes_to_the_trash_is_no_last_copy` on. The one for a rename is expected to fail.
