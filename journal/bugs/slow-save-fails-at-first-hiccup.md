# A slow edit ended as "unknown" a second into a short outage

Found by an independent tester of the core.

**How it showed.** An `update` that had fetched for over 10 s, or an `edit` whose function had taken that long, had no patience left.

**Cause.** The time spent applying and sealing the edit counted as time without progress.

**Fix.** Each of those steps is excused if it succeeds.

**Test.** `tests/simulation/test_long_calls.py`, the second, which failed without the fix.
