# One liar kept `repair` running for hours

**Found** by an independent tester of history, on real processes.

**Cause.** `repair` waited 25 s longer whenever a holder said that it lacked fewer earlier versions, up to 4,096 times.

**Fix.** The wait also ends once a slow holder would have had every version that four list: a second each, and 0.5 MB/s.

**Cost.** A holder that is kept from a short history by other files' long ones now makes `repair` exit with 3. It goes on with the work.

**Test:** `tests/versions/test_mending.py::test_a_liar_that_reports_progress_does_not_keep_repair_waiting`.

**Left.** Another tester measured 344 s for 300 versions. A liar gives the same answers as a slow holder, so a shorter wait would fail honest repairs. No other fix was tried. The expected failure is in `tests/versions/test_limits.py`.
