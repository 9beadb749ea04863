# A long `read` gave up a few seconds into a short outage

Found by an independent tester of the core.

**How it showed.** A read that had been receiving for over 10 s failed 4 s into an outage of 5 s. `stream` went on.

**Cause.** Its time limit ran from the call, and not from the last progress.

**Fix.** An attempt that has fetched more than any before it renews the limit. One that only gets as far again does not, so a damaged chunk still ends the read.

**Test.** `tests/simulation/test_long_calls.py`, the first, which failed without the fix. A first try at 2 Mbit/s passed without it, probably because
the replies on their way outlasted the outage.
