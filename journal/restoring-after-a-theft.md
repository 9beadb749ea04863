# Restoring after a theft

## The problem

Six documented commands with a laptop's keys left 0 of 81 files. [Holds](holds.md) keep the bytes, but the client of 0.7.0 could not reach them.
It listed no versions of a file that named none, stopped at any deletion, and began each path at the alias as it is now. All of those are in the thief's hands.

## Which version a time gives

| Option | Why not |
|---|---|
| Treat held versions as any others, and date them by signed times | A thief signs the next version with an old date, which pushes the held one before it. A deletion that needs no base has the date 0 |
| Restore only to midnights | Members think in times of day. A file that nobody has touched for days is known exactly until the moment of the theft |
| Bound each version from below by the last midnight of the one before | One holder that was offline for days, with three liars, would move an honest save later, and give an old version without a doubt |
| **Dates for any time, but holders' word alone for a midnight** | Chosen. After a held version, the next one's date and parent count only where the holders' dates agree. An error names the last midnight that is 80 minutes before the time asked for, since a false day can reach back that far |

History shows two versions with one content as one, by the later header. A test in which the thief added an unknown section to a header showed the danger: the held version was replaced by one that no program opens.
A held version now stays in the list, hidden behind its repeat, and only headers that mean the same count as repeats.

## Where the tree goes

| Option | Why not |
|---|---|
| Always build a new tree | It uploads everything, needs twice the quota, and ends every share, even if one file was spoilt |
| Put a removed alias back on its old directory | After `rekey` has said that the thief's caps open nothing, that would put new files under them again |
| A flag that asks for a new tree | Removing the alias does the same, with no new option |
| **In place, if the alias's directory has become of the old one or is the member's alone; otherwise a new one** | Chosen. `rekey --unshare` has given that directory fresh keys by then. Whatever loses its alias gets another |

The old alias is found in the list of aliases as it was, which after `rekey` is a former list. If the thief has deleted or spoilt the list, `rekey` used to stop with "your aliases have moved". It now starts the new list from the last held version.

## Room

A thief has the member's own key, and so can use the quota, the half for holds, and the further quota for taking caps back. `coop rekey` lends two more quotas.
Servers could end the loan by their clocks, but every quota's proof would then need a date. A note in the roster lets the keeper's next roster end it instead. A loan that lasts too long harms no file.
At first each `rekey` lent again. The test that repeats a killed command showed five quotas where one whole run left three, so a second loan now only extends the first.

## Warning

A device could remember how much was held when it last looked, but a new device has no such memory, and the thief's has been tampered with. Servers already count holds by day, so they report those of today and yesterday.
The limits (half of all holds, a quarter of the files, 100 kB) are a judgement, and were not tuned on real use.

## Result

On ten real servers, every file of the member and of the colleague comes back after overwriting, after final removal, after the deletion of `home:` and of the list of aliases, and with a spoilt list and a full quota (`tests/operations/test_restoring_after_theft.py`).

The trial that first showed the loss, with its files made two days earlier, gave 40 of the member's 41 files and all 40 of the colleague's. The 41st had been in the trash, and so was no part of the tree at that time.
Bringing a whole trash back would undo every deliberate emptying. So such a file comes back by its own path, with `--partial`, from the held version of the trash.

## Left

- A thief who leaves the list of aliases unavailable, and not merely deleted or malformed, stops `rekey --unshare`. That looks the same as an outage.
- A move that was cut off, and still undecided at the time asked for, is judged by its verdict's file as that is now.
