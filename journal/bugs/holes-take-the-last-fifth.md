# Writing into a file's holes filled every disk to the brim

Found by an independent tester of disks.

**How it showed.** One member filled a file that `truncate` had made long. At 99% nobody could edit in place.

**Cause.** The reserve was checked only for versions with more chunks.

**Fix.** On a disk that is down to its reserve, a write's chunks are looked up in the held copy, and holes count as growth
(`server/limits/reserve.py`).

**Tried or weighed in vain.** The trees in memory do not show the holes inside a map, and guessing would have refused true
overwrites.

**Cost.** One look at the free space for each write, and on such a disk one read.

**Test.** `tests/simulation/test_room_on_disks.py`: `test_filling_holes_stops_where_growth_does_and_overwrites_go_on`.
