# The trash restored private files into a shared namesake

**Found by** an independent tester of the app.

**Seen.** A colleague could download them after one click. *Put back* could also stop half way with an error, and *Keep both* worked once for a name.

**Cause.** Any writable directory with the name was merged into, or used as a parent. The page asked only after a failure, and always offered one name.

**Fix.** Nothing goes into a directory that it was not in, if that is a link or its cap was given out. The page asks first whenever the name is taken, and offers the first free name.

**Cost.** The member must rename one of the two. Since safety now rests on the note that a cap was given, `cap` fails if it cannot save that.

**Test.** `members/test_namesakes.py::test_nothing_is_restored_into_a_newer_directory_that_is_shared` and `app/test_putting_back.py`.

The random histories of `tests/names/` met the refusal with seed 96, for a directory whose cap they had handed out. They now rename that directory, as the message says, and then demand the restore.
