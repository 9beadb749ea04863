# Shutting older devices out

**The problem.** 0.4.0 and 0.5.0 both speak protocol 4, and no server read `Roster.features`. So a keeper could not keep out a device whose release was known to lose data.
The manual had a table of six such dangers, two of which were expected failures in the tests, and advised everyone to upgrade.

| Option | Why, or why not |
|---|---|
| Speak only protocol 5 | Every server and 40,000 members would have to upgrade on one day |
| Rely on [directory format 3](directory-format-3.md) alone | It protects the directories that a new device has changed, but no file that is used by its cap |
| **Speak 4 and 5, and let a roster feature end 4 for devices** | Chosen. New grids have it on |
| End 4 for servers too | `enable` allows a tenth of the servers to lag. They would all drop out at once, and they never read a directory |

The check is the one for revoked members, so it also ends sessions that are open. A synced folder may keep its sessions for weeks.
A lagging server still answers an old device, but `enable` leaves at most three in any group, and a read needs four.

**Cost.** Until the feature is on, a 0.4.0 device is let in, and is not supported. The old device's message, "the servers run a release of Tenfold that does not understand this one", cannot be improved: it ignores the servers' own words.
A second trial, on twelve servers, showed that its `status` and `doctor` then take the upgraded servers for lost. The manual warns of that.

## What went

All that served only to run beside 0.4.0: the server's queue of unawaited notices and its twelve callers, the *told* packet, the store's lazy saves, and counting a bare `Done` as a stored notice.
With the feature added, that was 187 lines removed and 51 added. The simulator's `lose_notices` had used `Done` to let a save return without its notices. It now forges `Noticed`, so the tests of twins face the same histories.
Two more liars, in the audit and in `test_two_grids.py`, were missed at first. No test failed, since a liar that is no longer believed only makes a test easier. The audit's scripts of twins showed it.

## The trial

`python -m tests.audit.upgrading` made a grid of ten with the real 0.5.0, and restarted each server as 0.6.0. Two devices of each release meanwhile appended to one ledger, and moved new files over old ones.
In 328 rounds no call failed, and each append was there once. The longest took 0.1 s. After `enable`, 0.5.0 exited with 4.
