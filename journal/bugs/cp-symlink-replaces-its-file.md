# `cp` of a symlink onto its own file destroyed the file

Found as a lead by an independent tester of the clients. With `s -> f`, `tenfold cp home:s home:f` exited with 0 and left `f -> f`. The trash had nothing. So it was with a local target, and inside `cp -r`.

**Cause.** A symlink has no identity, so the checks for a source that is also a target never saw it.

**Fix.** A symlink is refused if it leads to the file that it would replace, from its own place on the grid or from the copy's. One that leads there through a mount cannot be told from any other, so every file on the grid that a symlink replaces now goes to the trash first.

**Cost.** The name is missing between those two saves; a repeat finishes the copy. The replaced file's caps work until it leaves the trash.

**The option that lost** was to refuse every symlink over a file. Repeated backups of trees in which a file has become a symlink would then fail for good.

**Tests.** `tests/members/test_copying_symlinks.py`. All fail without the fix.

**A first fix did harm,** as another tester found. A symlink that was then refused, as for a target that is not UTF-8, had already sent the file to the trash. It is now checked first: `test_one_that_is_refused_leaves_the_file`.
