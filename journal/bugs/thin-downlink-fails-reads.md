# Four large reads on a 2 Mbit/s downlink ended as "unavailable"

A change to the uplink made the test of thin downlinks fail, at 1.64 times the files' bytes against a limit of 1.45. The
code before that change passed it with only 4 of 8 seeds, and at 2 Mbit/s the reads failed with 7 of 8. On real processes
behind a modelled line of 1 Mbit/s, all four reads failed with 0.4.0.

**Cause.** A reply that waited behind others lost its room in the window and was taken for late. More servers were
asked, which lengthened the queue, until the reads timed out. Streams were also replaced while replies were arriving on
them, because their echoes waited too.

**Fix.** `net/inflow.py` measures what the line brings. While it is full, a large reply is not late until twice the bytes
that were ahead of it have come. Any packet shows that a stream lives. At 2 Mbit/s all 8 seeds then pass, with 1.13 to
1.29 times the files' bytes. Excusing a reply whenever any other was arriving did not help.

**Left.** At 1 Mbit/s one of the four still failed in both real runs. TCP stalls there for over 2 s, so streams are
replaced and their replies sent again. That was [mended later](round-trips-over-three-seconds.md).

**Tried in vain.** Real processes behind a `tbf` queue, four reads of 1 MB, one run each. As it is, all four pass at 1 Mbit/s, and at 0.5 with a
queue of 0.5 s. All four fail at 0.5 with a queue of 3 s, and at 0.25. What fails is the question to the holders, which starves behind the other reads' data.

- A first window of 256 KiB in place of 2 MiB saved four of those eight, lost one that had passed, and slows every download's start.
- Not counting a failure while the process's own downloads choke its line saved two of the eight, and lost two that had passed.
  With a first window of 512 KiB as well, it saved two and lost none.

The simulator's TCP never drops or slows down, so it overstates this.

**Test.** `tests/simulation/test_thin_downlinks.py`.
