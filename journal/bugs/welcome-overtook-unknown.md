# A new session ended if two pairs of packets changed places

**Found by** `test_distant_lines.py`, after an unrelated change had shifted its schedule. A device 3.4 s away, with four holders up, failed to read for 40 s.

**Cause.** A first request overtook its opening, so the server answered that it knew no such session, and then welcomed it. The welcome overtook that answer on the way back. The device took it to mean that the server had forgotten the session, and began another.
That happened three times in a row with one of the four holders that the read needed. On a near line each time costs only a round trip, so nobody had noticed.

**Fix.** Such an answer is ignored within half a round trip of the welcome, and 250 ms at most. It cannot be about any packet that was sent since. The request is then repeated like a lost one.

**Test.** `net/test_sessions.py::test_a_session_outlasts_a_request_that_overtakes_its_opening_and_a_welcome_that_overtakes_the_answer`.
