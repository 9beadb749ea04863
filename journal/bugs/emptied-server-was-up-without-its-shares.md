# An emptied server was `up` before it had its shares

**Found by** an independent tester of the keeper's commands, as a lead.

**How it showed.** Three seconds after its start on an empty disk, with 16 MB to fetch at 1 Mbit/s, `server status --wait` returned and `doctor` said "has caught up". Someone who changed disks one after another by that sign would have lost files.

**Cause.** "Caught up" meant that the server votes and has its earlier versions. A file without earlier versions was never waited for.

**Fix.** For each slot the server notes which shares it lacks when it is first asked, and is `catching up` until it has those. Later files do not count, or a busy server would never be up. Nor do shares that it keeps failing to get, unless it has been out of touch with its fellows in the last 30 s.
That last rule came from a tester of the fix, who cut the line for a minute: every fetch failed, and the server called itself caught up. Only a failure after those 30 s counts, since a long fetch outlasted them.
Shares for which it has no room are reported like history that it cannot get, so `--wait` exits 3.

**Test.** `simulation/test_refilling.py`
