# Four large reads on a 2 Mbit/s downlink ended as "unavailable"

A change to the uplink made the test of thin downlinks fail, at 1.64 times the files' bytes against a limit of 1.45. The
code before that change passed it with only 4 of 8 seeds, and at 2 Mbit/s the reads failed with 7 of 8. This was seen in
the simulator only.

**Cause.** A reply that waited behind others lost its room in the window and was taken for late. More servers were
asked, which lengthened the queue, until the reads timed out. Streams were also replaced while replies were arriving on
them, because their echoes waited too.

**Fix.** `net/inflow.py` measures what the line brings. While it is full, a large reply is not late until twice the bytes
that were ahead of it have come. Any packet shows that a stream lives. At 2 Mbit/s all 8 seeds then pass, with 1.13 to
1.29 times the files' bytes. Excusing a reply whenever any other was arriving did not help.

**Left.** At 1 Mbit/s with the simulator's unlimited queue, 1 seed of 8 still fails and most fetch five times too much.

**Test.** `tests/simulation/test_thin_downlinks.py`.
