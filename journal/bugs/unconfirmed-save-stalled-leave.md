# One unconfirmed save kept `leave` from returning (K82)

**Found** by an independent tester, from the stall in [the check of 0.6.0](../checking-0-6.md). Four of ten servers were killed under some appends. Later `leave` waited for ever, and up to five others stayed `catching up`.

**Cause.** New holders fetched only the unconfirmed version, which covers no copy of the saved one. History waited for that cover, so servers that had changed slots never emptied their shelves.

| Attempt | Result |
|---|---|
| Free the saved version once a later one is found to stay | The checker reported "a move thinned a chunk" |
| Let repair put the saved version beneath the later one | Given up: it is what the checker calls "sequence lowered" |
| **New holders fetch the saved version first. Where that is too late, a version that stays ends the wait and frees nothing** | Chosen |

History is now handed over apart from the current version. The outside check with churn then passed once with the seed that had stalled, 842605. A seed does not fix its timing.

The tester's script then passed once, and later failed in nine of ten runs. If slots move soon after the outage, the leaver's successor still has another share of the saved version, which nothing covers.
The version that stays was accepted only for the leaver's own older copy, and not further along that chain. Now it is at every link.

**Cost.** A move copies both versions. A leaver whose successor already had the later one takes its share of the saved version away; if that is a kept version, the successor has it on its shelf.
No model covers a finding through later moves. The second test replaces all ten holders.

**Tests:** the two `test_an_unconfirmed_save_…` in `tests/versions/test_handing_over.py`, and the one between them.

Before 0.7.0 that check passed twice more. The outside record with churn and seed 13 passed twice, and failed once between those: a follower had stopped short.
All five streams of that device fell silent together, during the run's last fault. The checker neither records nor replaces a device that it kills then, which is the likely cause.

For 0.8.0 we read the checker again. It records and replaces a killed device at its next turn, but only until the run is told to stop, and it stops without another turn. So a follower that is killed in the last turn stays dead,
with just those symptoms. That run's record is gone, so this is a sufficient cause and no proof. In the product we found no wait that one device's five streams share and that has no end.
`test_one_devices_followers_all_reach_the_last_save_after_random_faults` takes five through kills, pauses and cuts of servers and of their device. It passed with 25 seeds.
