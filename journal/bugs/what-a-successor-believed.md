# What a successor believed

`model/keepers.py` checks whose roster counts, whose enrolment and whose certificate, and those rules held. It leaves out how `take-over` makes its first roster from what the servers tell it.
Reading that code as a thief and a liar would, and running the handbook with things going wrong, found these. Each has a test in `tests/keepers/` that failed before.

| Fault | Cause | Now |
|---|---|---|
| A thief's wrong addresses went into the successor's roster | A server with no address in its settings follows the roster, and was then asked where it is. The test of sabotage gave all servers the same address, which a check for duplicates threw out | The roster has the address at which the server answered. Nobody is asked |
| `--stolen` with an old roster shut out, without a word, every server admitted since, and with them the files that had moved there | All such servers were taken for the thief's | It names them, and refuses without `--force` if they are four of some group's ten |
| Four liars anywhere could refuse a succession, even with `--force`, or have it split the groups for good | "More than three" was counted over the grid, but three may lie in each council | It takes four of one council |
| One liar could hold `take-over` up through hundreds of slow pages | It waited for every server | Once no council has four left to wait for, the rest get 60 s |
| Three registrars could choose a member's quota in a rebuilt list, and drop their name | The pass and the badge came from the copy with the fourth time, and a liar picks its time | They are those that most copies have |
| A backup of the proposal's folder signed a second first roster, and reported that the servers had it | Only serials were compared | Refused before anything is signed |
| A server that had lost its own key was shut out unnamed; so were members, if the first run was cut off | The report left silent servers out, and came after publishing | It has them, and comes first |
| `coop recall` failed after a succession, having signed its roster | The server's own key is lost with it, and it has no invitation | The same roster gives it a new key |
| A thief's roster with another number of rings set 30 simulated servers polling without end | Only rosters of the first format were checked for that | All are |
| `--term 1022` made a keeper for life | Terms end, and a trustee cannot be expected to know that | A trustee signs at most 100 past the last term that they signed |
| 534 bytes from anyone cost a server 23 ms of its one thread | A stranger's patches were unfolded to 16 MB, and then the signature was checked | Guests and strangers may bring only whole rosters |

Options that lost:

- A limit on terms in the protocol, by a succession's place in the list. One that mends rivals from an old roster has an early place and must have a high term.
- One deadline for each server's enrolments. Honest ones queue for the successor's line, on which 193 MB can take half an hour.
- A budget of processor time for strangers. A thief could use it up, and the successor is a stranger too.
- Keeping the servers admitted since as retired, so that they hand over. Nothing tells them from a thief's, which would stay holders. Only the keeper knows, so the keeper is asked.

What held on real processes: `take-over` killed before its roster was on disk, after that, and after one server had it; a mount and a synced folder across it; history and `restore` from before it;
and a quota, a revocation and a lost device's ban when the folder was rebuilt from a server's roster.
After a succession, so did `catch-up` across a server's new key, and the handbook's way out when seven of ten servers are lost.
