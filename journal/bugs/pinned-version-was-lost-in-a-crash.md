# A pinned version was lost when its holders crashed

**Found** by an independent tester who recorded calls under power cuts. A reader had a snapshot open, a colleague replaced the file, and the ten holders were killed and started again. The snapshot could never be read again.

**Cause.** A short pin is in no log. After a crash, the replaced copy stayed for five seconds, and a reader renews only every ten.

**Fix.** A copy from before the start stays until 30 s after it, which gives its readers three tries. That also covers one that is replaced just after the start. Logging each pin would have cost a write for every long read. The cost is that such a copy's room comes back, and its open records cease to be served, up to 25 s later. A server with less than a fifth of its room left does without it, so there a crash can still lose a short pin. The first draft lacked that exception, and a full disk then got no room back for 30 s after a start.

**Test:** `tests/simulation/test_pins_in_crashes.py`.
