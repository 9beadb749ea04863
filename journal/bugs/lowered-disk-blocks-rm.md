# With `disk` set below what was in use, no name could be removed

**Found by** a second look at [a lowered `disk`](lowered-disk-cap-is-not-kept.md), on real processes.

**How it showed.** Four of ten servers held 37 MB and were restarted with `disk = 30 MB`. `doctor` advised deleting files, and every `rm` exited 5. With all ten it exited 4.

**Cause.** Removing a name is a small edit in place. [The room for those](rm-on-four-filled-disks.md) was measured up to the volunteer's limit, so there was none.

**Fix.** A store that starts above its limit gives small edits the room that they have when another program fills the disk.
A first attempt passed its test and failed on real processes, where the log and the ballast were still due to grow, and took that room.

**Cost.** Such a store may grow by three eighths of its ballast, 12 MiB at most, until the cleaner has freed what the edits replaced.

**Test.** `tests/store/test_space.py`: `test_a_limit_below_what_is_in_use_stops_growth_and_not_small_edits`.
