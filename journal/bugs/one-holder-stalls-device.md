# One holder could stop all of a device's reads

An independent tester of the guards against lying servers found it. The 65th read never ended.

**Cause.** Any piece, even a repeated one, kept a reply's room in the window, and one server's losses could shrink it
without limit.

**Fix.** Only new pieces count, for about twice as long as the fourth slowest server takes. A server's bad bytes count
for no more than it has sent.

**Test.** `tests/net/test_recovery.py`.
