# The documented repeat of a `once` call emptied the file, if its data was a file object

Found by an independent tester of saving.

**How it showed.** `replace(open_file, once=...)` failed in an outage. The same call then succeeded, and saved no bytes.

**Cause.** Measuring the input left it at its end.

**Fix.** A call that fails puts the position back, and one that succeeds leaves it at the end. A stream that cannot seek is
remembered once it has given bytes to a call that failed, and is then refused.

**Tried or weighed in vain.** Putting the position back after every read would make a compressed stream's reading quadratic.
Putting it back after every call would make a loop that appends a growing file send duplicates.

**Test.** `tests/simulation/test_drafts.py`: `test_a_failed_call_can_be_repeated_with_its_file_object_and_refuses_its_pipe`.
