# Part of a ZIP archive replaces the whole one (open)

A tester's lead, which the fixer of the connectors reproduced on real processes. A program wrote some members to a `ZipFileSystem`, and then failed:
with an exception that was caught, in a thread, or by `sys.exit(1)`. The grid had an archive of those members, and the old one was gone.
Also, `with fsspec.open("zip://...")` cannot raise a failed save.

**Cause.** fsspec's finalizer closes the archive, and so does Tenfold's exit handler. Neither knows whether the work was done.

**A fix that was undone.** An archive that a program had made was saved only by `close`. One that fsspec had made for an address collected each member as a `w` file does,
and was saved with the last member that `fsspec.open` or `open_files` had named. An independent tester of that fix found three ways in which a correct program then exited with 0 and lost its output:

- Members that were written and dropped, as by `json.dump(x, z.open(name, "w"))`, were missing from the archive that `close` saved.
- An archive with a layer in front, as in `simplecache::zip://`, was taken for the program's own, and never saved.
- A program that wrote fewer members than it had named saved nothing. One that wrote more got an error after the old archive had been replaced.

The wrong guess was that the way an archive is opened tells how the program will finish it. These losses took no failure, so they were worse than the bug.

**What is fixed.** Undoing it alone would have brought back three other bugs, which have small fixes of their own.

| Bug | Fix |
|---|---|
| `fsspec.open("zip://...").open()`, a write and `close` saved nothing, because the archive was collected while its member was open | An open member holds its archive |
| A program that ended with a member open in mode `a` left an unreadable archive | The exit handler closes that member first |
| Behind `zip://name::simplecache::`, an exception in the `with` block saved half a member | The cache's file is discarded |

**Still open.** `test_an_archive_is_not_saved_after_a_failure_that_is_caught` and `test_closing_a_member_whose_archive_cannot_be_saved_says_so` are expected to fail.

**Test.** `tests/members/test_fsspec_libraries.py`.
