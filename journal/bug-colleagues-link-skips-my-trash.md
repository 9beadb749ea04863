# A colleague's private `ln` made a removal skip the trash

Found as a lead by an independent tester of the clients. Bob linked Ann's file from their shared directory into his own. After Ann's `rm`, `trash restore` found nothing, and only Bob could reach the file.

**Cause.** A name is spare if the register knows of another in use. It does not say where that is.

**Fix.** A member who removes a file's name, and whose register is another member's, first takes the marks off all its names. Then no session of any release finds the name spare. Deciding at the filing instead would let another session take the token out from under an entry that is already in the trash.

**Cost.** One more read for each removal of a hard link. The kept name counts as any in the trash: while it is there, the other name cannot be unshared alone, and its cap does not follow a save by renaming.

**Limit.** The register belongs to whoever first linked the file. If that was the remover, as with every object that their git has written, a colleague's later link still makes the name spare, as in [the open bug](bug-restored-tree-lacks-hard-links.md).

**Test.** `tests/members/test_skipping_the_trash.py`, `test_a_name_goes_to_the_trash_though_a_colleague_has_linked_its_file`, which fails without the fix.
