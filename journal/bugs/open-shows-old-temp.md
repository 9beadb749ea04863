# An open gave a temporary file as it was before it was written

An independent tester of the connectors found it. About 5% of reads of a file that was being saved by renaming were
empty.

**Cause.** A size that had been heard under the temporary name was believed under the new one, and a repeated open
trusted it.

**Fix.** Sizes that are asked for ahead count only for that name. The lookups of a repeated open believe nothing from
before it began.

**Cost.** A round trip more when a name has just changed.

An open can still fail with `ESTALE` if its file is replaced twice meanwhile, since the kernel repeats it only once.

**Test.** `tests/mount/test_open_files.py`.
