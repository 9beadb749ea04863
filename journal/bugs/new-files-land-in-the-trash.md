# New files landed in a working directory that was in the trash

Found as a lead by an independent tester of the clients. After `tenfold rm -r home:w`, a shell in `w` on a mount could still make files there, or move them there. They would have expired with the tree.

**Cause.** To a mount, a tree that is removed whole looks like one that was moved, in which programs must be able to go on.

**Fix.** Before it adds a name under a directory that has lost its own, the mount looks for that directory in the trash beside its old name. If it is there, and has no other name, the call fails with `ESTALE`.

**A first fix did harm,** as another tester found. It also judged by former ancestors, so a directory that had been moved or restored out of a removed tree took no new names. Only the lowest directory that has lost its name now counts.

**Cost.** In a working directory that another device has moved, each new name takes a listing of the former parent and of its trash.

**Limits.** A working directory that has a second name is refused too once the tree that it was entered by is removed, until the program enters it anew. That has an expected failure.
 A tree that was first moved to another directory and removed there is not noticed, nor is the mount's own top, which has an expected failure. Saves to files that exist still reach them in the trash.

**Test.** `tests/mount/test_trash.py`, `test_nothing_is_added_to_a_working_directory_while_it_is_in_the_trash`, which fails without the fix.

**Later.** Release 0.6.0 [removes the cause](../trash-decides-late.md), and with it the expected failures above.
