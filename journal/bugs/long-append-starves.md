# An append that takes over a minute to send fails while a colleague keeps appending (open)

**Found by** an independent tester of the core, on real processes with no fault. Release 0.4.0 has it too.

**How it shows.** One device appends 6 MB over 2 Mbit/s, which alone takes 107 s. Another appends a line every 20 s.
The first sends 179 MB in 741 s, and exits with 5, outcome unknown. The lines all land, after up to 56 s each.

**Cause.** A turn lasts at most 60 s (`MAX_TURN_MS`), and the queued line is then saved first. It shifts the appended bytes, so no part that was sent can be used again.

**A failed attempt.** After 45 s of such a turn the device claimed again, just above its own number. That keeps it first in the queue, with the same base and parts. In the simulator:

| Append | Result | The colleague's line |
|---|---|---|
| 6 MB at 2 Mbit/s | Landed after 290 s | Waited 190 s |
| 16 MB at 2 Mbit/s | Gave up after 30 timeouts | Waited 259 s |
| 1.5 MB at 0.5 Mbit/s | Gave up: a renewal restarts the parts in flight, which take longer than a turn | Gave up after 309 s |

More patience for the large append would only make every other writer fail instead, for as long as it lasts. The attempt was undone.

**Why it stays.** Both can go on only if parts stay valid when their offset changes. Chunks are sealed for their position, so that needs a change to how appends are stored.

**Test.** An expected failure in `tests/simulation/test_open_limits.py`: `test_an_append_that_takes_over_a_minute_to_send_lands_between_a_colleagues_lines`. With the lines in another file, the append lands after 86 s.
