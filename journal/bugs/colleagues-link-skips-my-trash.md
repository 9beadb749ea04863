# A colleague's private `ln` makes a removal skip the trash

Found as a lead by an independent tester of the clients. Bob linked Ann's file from their shared directory into his own. After Ann's `rm`, `trash restore` found nothing, and only Bob could reach the file.

**Cause.** A name is spare if the register knows of another in use. It does not say where that is.

**The attempt** kept the name if the register was another member's, as after a colleague's first `ln`. It mended the case, but not for a file that its remover had linked first, such as any object of git.

**It was undone,** since another tester found it worse in plain use. Bob cloned Ann's repository on a mount and removed the clone, and its hard links stayed in his private trash.
Ann's `unshare` was then refused however often she repeated it, and her final removal freed nothing.

**Test.** `tests/members/test_skipping_the_trash.py`: `test_a_name_goes_to_the_trash_though_a_colleague_has_linked_its_file`, an expected failure.

**Later.** Release 0.6.0 [removes the cause](../trash-decides-late.md), and with it the expected failures above.
