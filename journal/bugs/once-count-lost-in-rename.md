# A rename onto a file that was being edited with `once` handed over an outdated count

Found by an independent tester of saving.

**How it showed.** After a log's rotation the program's next number was refused for good, and its last one was applied again.

**Cause.** The counts were copied before the name and the pointers moved, and the old file confirmed edits until then.

**Fix.** The heir's header names the former file (tag 136), and an edit with `once` asks that for its counts until it has ended.
The save that ends it first hands over its last counts. A base from before that is overtaken, so no edit is judged by an old
count.

**Tried or weighed in vain.** Handing over only at the end leaves a gap, since the pointer turns first. Ending the old file before
that would have cost every editor's save another version. Still left: the very first `once` edit of a file, if it lands during the
rename, reaches the heir only when the old file ends, so the next number may be refused until then.

**Cost.** One more read for the first `once` edits after a rename. Release 0.4.0 carries the new section along, and ignores it.

**Test.** `tests/simulation/test_replaced_files.py`: `test_numbered_appends_go_on_through_rotations`.
