# One stopped server made a file unreadable

**Found by** an independent tester of the protocol, on real processes.

**How it showed.** An unfinished append was in time on exactly four holders, and a claim had followed. When one of the four stopped, reads said "unavailable".

**Cause.** Every read worked the outcome out afresh, and nobody recorded it while all ten were up.

**Fix.** When a notice is overdue, each holder records its *findings*: that the version stays, or that seven got it late. Four that
agree do for a reader. At first that held only for "stays", and a second tester found a ruled-out edit blocking reads with four down. Findings outlast restarts and tenures, since neither fact can change.

**Cost.** One more field in the stored state, and two in `Report`. Release 0.4.0 ignores them. One more inquiry for each holder, only where a notice is overdue.

**Test.** `test_what_ten_holders_have_decided_needs_fewer_from_then_on` in `tests/simulation/test_staying.py`.
