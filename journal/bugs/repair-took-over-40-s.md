# `repair` took 44 s, where 40 are promised (K80)

**Found** by the audit with `--faults any --closed 3 --devices 8`. With seed 731402 on a crowded machine it took 71 s, for a file with some 280 saves. No disk had been emptied.

**Cause.** It waits for earlier versions. While members' requests wait, their repair gets only 40 requests a second, which is about 0.4 MB.

| Option | Result |
|---|---|
| Treat it as work that a save waits for | In the simulator 28 s became 1 s. But a server with a limit of 125 kB/s fetched at 5 MB/s |
| Exempt it from credit, and keep the limit | The audit's slowest repair took 28 s. Members could then be crowded out without bound |
| **A chore of its own, with the minimum of uploads** | Chosen. In the simulator 28 s became 4 s, and the limit holds. In one more run of the audit the slowest took 23 s |

**Cost.** While a member waits for such a repair, it takes up to 350 requests a second from others.

**Left.** No bound holds for every history, since a volunteer's `bandwidth` comes first. The manual gives the rate below which `repair` stops waiting.

**Test:** `tests/versions/test_mending.py::test_a_repair_of_many_versions_ends_in_time_on_servers_that_members_keep_busy`.
