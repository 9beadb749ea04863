# Open: a save can fail when three holders pause just as a fourth's disk recovers

**Seen.** `tests/cluster/test_stalled_disk.py` sometimes ends with an unknown outcome: "only 6 of the 7 holders needed confirmed it". It failed once in three full runs,
and twice among six copies that ran side by side. About 100 such rounds with tracing added did not fail. It has not been compared with 0.5.0.

**What is known.** Even a round that passes takes 3 to 5 s. Its first write ends with six replies and three owed, so the one to the recovered server seems to fail in the device.
That server must then fetch an unsaved base while three of its sources are silent.

**Wrong guess.** Its repair was seen waiting 3 s for a seventh answer from other holders. Counting itself as the seventh changed nothing.

**Next.** See whether the link refuses that write as congested, and whether repair meets the wait of 8 s for hashes of a dropped version.
