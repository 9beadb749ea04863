# A save failed when three holders paused just as a fourth's disk recovered

**Seen.** `tests/cluster/test_stalled_disk.py` sometimes ended with an unknown outcome: "only 6 of the 7 holders needed confirmed it". It failed beside other work, and never on an idle machine.

**How it was found.** Six copies ran on two cores, with a stall of random length, and the recovered server printed where each repair stood after 0.6 to 9 s. One round in about 75 failed.
Its repair had spent 11.9 s in one fetch of records.

**Cause.** The recovered server hears of the versions that it missed, and asks three sources for them as routine work, which gives each 20 s. One of those sources is paused a moment later.
Then a save comes to need the server. A job that a save waits for gives a source 3 s, but that was decided when the request left. A file has one job, so nothing else fetched the save's base.

**Cure.** The limit is worked out again each second, as the job's rank already was. `test_stuck_repair.py` has the same story in the simulator, with the same error before the cure.

A wait of the same kind went with it. A fetch of a version that its holders had dropped waited out its whole timeout of 10 s for silent sources. It now ends once four have said
that they lack it, and all others have been silent for 3 s.

**Wrong guesses.**
- Repair was often seen waiting 3 s for a seventh answer from other holders. That is real, but it ends in time. Counting itself as the seventh changed nothing.
- The wait for a dropped version was suspected, and was in none of the traces.

**What is left.** Such a round still takes 3 to 6 s. The first write does not reach the recovered server, most likely because a link takes only 32 requests for a silent one, so the save waits 3 s before its second attempt.
