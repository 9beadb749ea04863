# Two faults in handing an edit to another process

A process may hand a small edit to another of its device that is saving the file ([the design](../device-side-of-a-save.md)).
Both faults were found by reading that code beside the rules for combining, before any release had it. `tests/simulation/test_handed_edits.py` shows each.

| Fault | Cause | Now |
|---|---|---|
| In a crowd of appenders, an append was in the file twice | It had been offered to a combiner, whose mailbox then fell silent. The check for earlier attempts saw only those with a known result, and an offer has none until a version lists it. The other process knew nothing of the offer | An edit with an open offer is not handed over |
| `if_version` overwrote the other process's later edit unseen | A handed edit shared a version with the taker's own, so both callers got that version | A handed edit has a version to itself |

The first tests missed both because they ran on real processes, with no crowd, and the simulator has no such sockets.

For the second, the earlier caller could have been given a version that matches nothing, as with combined appends. But a write has no such place in its version,
and a program would get conflicts that it cannot explain. A version of its own still follows the one ahead without waiting for it.
