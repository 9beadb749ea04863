# A file that a fast clock made could be neither restored nor guarded

**Found by** an independent tester of history and clocks.

**Seen.** `--at` found no version. A 30-hour-old file gave way from the trash for good.

**Cause.** Holders date a version by when it replaced another, and a first version replaces none.

**Fix.** A first version is no later than the moment at which a directory or pointer gave it a name. What had a name in its directory a day ago is guarded. A directory's postdated version counts from the end of the one before, with a doubt.

**Test.** `versions/test_by_name.py::test_what_a_fast_clock_made_is_dated_by_when_it_got_its_name`, and the last test of `versions/test_removed_files.py`. That passed without the fix at first, since the device still remembered the servers' earlier date.
