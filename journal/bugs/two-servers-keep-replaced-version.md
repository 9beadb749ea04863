# Two quick servers kept a version that the other eight had freed

**Found by** an independent tester of the protocol, on real processes.

**How it showed.** Two servers had a large save 20 s before the rest, and its notice was lost. They kept the old share until the next save.
Schedule 770000784 of release 0.4.0 has the same shape: a write reached two holders 27 s before the other eight, and those two kept the old version.

**Cause.** They asked while only two had the version, took it for a failed save, and never asked again.

**Fix.** A server asks again when a fellow's feed names the unconfirmed version that it holds.

**Cost.** One more inquiry, only where a notice is overdue.

**Test.** `test_two_that_got_a_save_long_before_the_rest_free_what_it_replaced` in `tests/simulation/test_staying.py`.

**Case.** `fixed/protocol/two-servers-keep-replaced-version` now fails by design, since all ten servers keep the replaced version as history. With `history=False` it passed, with all ten at 11 MB after 20 s, until [such files got history too](old-files-kept-no-history.md). The test above takes its place.
