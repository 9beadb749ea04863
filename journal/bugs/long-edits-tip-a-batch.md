# An append or a long write could tip a backlog's batch into a slow upload

Found by the benchmark of the storm, and left over from [the fix for its busiest file](../credit.md#the-busiest-file).

**Cause.** A batch ends before its chunks outgrow one message, going by its edits' hints. An append's hint has no place, and a write of over 128 KiB has none.
A batch that outgrew the message sent each run of chunks as a part of its own.

**Fix.** Such edits count by their size. An `edit` or `update` has no known size, and still does not count.

**Test.** `tests/simulation/test_backlog.py`: `test_an_edit_whose_chunks_are_not_fetched_ahead_counts_too`. Without the fix, both cases sent 1,220 parts.
A first form of it, with the long edit last, passed without the fix, since a long edit joins no batch that follows another.
The busiest file has not been run again on real processes.
