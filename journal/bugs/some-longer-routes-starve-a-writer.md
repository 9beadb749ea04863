# A writer sank to 30 kB/s when only some of its routes grew

It was seen in a simulated busy file. Separately, a script that lengthens a resting device's route by 40 ms once got 9.6 of 20 Mbit/s on a loaded machine.
The tests had only ever lengthened all ten routes, by a few chosen amounts. A sweep over how many grow, and by how much, found three causes.
The figures are the worst share of a 20 Mbit/s line that an upload of 10 MB got, in virtual time.

| Scene | Cause | Cure | Before; after |
|---|---|---|---|
| One to three peers are sent to, and are 20 to 200 ms later | Any peer could cut the rate, but it took four to end that | Only those peers are excused | 0.01; 0.64 |
| Eight or nine of ten are 8 to 100 ms later | The best of the last four echoes counts. So the one prompt peer was mostly forgotten, and the rate fell. But its echo ended each spell that would have excused the others | Only a peer that has been late can end a spell | 0.01; 0.62 |
| All grow by 9 to 27 ms during a rest | Growth under 25 ms was ignored, although the rate gives way to 8. It fell until a packet's own length explained the rest | Growth counts from 8 ms | 0.14; 0.90 |

The third probably explains the script: first round trips that were timed on busy servers make 40 ms of growth look like 20. That scene got 0.62 at worst, and now 0.91.
It is not proved, since the script passed nine times of nine before this cure.

## What failed

- **The best of ten echoes, not four,** cured the second (0.88), but let an ordinary upload keep a queue of 200 ms.
- **Judging a packet's length by the gauged rate,** not the fallen one, made the third worse (0.01). That is how the second was found.
- **Counting a prompt peer until it is late too** got 0.73. But one server that faked promptness then raised an upload's own queue from 30 to 450 ms.

## Left

With eight of ten 50 ms later, an upload gets 0.70 to 0.80 of the line, where that last design got 0.85. The new test asks for 0.77, and leaves that scene out.

**Tests.** `tests/net/test_recovery.py`, `tests/net/test_uplink.py`.
