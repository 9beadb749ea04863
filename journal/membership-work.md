# Bringing membership's work near the least that is needed

## The problem

After a revocation on 900 servers, 29% of the servers' processor time went on polls, and the renewal never finished. Profiles of
0.3.0 gave 715 polls to replace a slot, 7,800 to renew a group, and eleven joins for each slot that had to move.
`python -m bench.membership` counts the same in the simulator. A poll is one request, so a round of a full council is 20.

| | Before | After | Aim |
|---|---|---|---|
| Polls to replace one slot, from its holder's death until 30 s after | 1,130 | 110 | 150 |
| Polls to renew one group | 6,130 | 604 | 200 |
| 57 servers, 15% revoked: polls | 424,635 | 47,098 | |
| Joins for each slot that must move | 16 | 1.0 | 1.5 |
| Rosters sent to each server, and verified by it | 5.9 | 1.0 | 1 |
| Seconds until the revoked keys have no power | 136 | 60 | 300 |

With 225 servers it is 62 s, and the counts for each group are the same. The simulator has no load, so these are the pace's
times. A real grid of 24 that 0.3.0 had founded took 64 s once upgraded, and 143 s with half of it upgraded, and no save of either release failed.
The pace gives 50 s for 900 servers with 1,024 groups, and 100 s with 2,048, and a group then takes 11 s.

## The changes

Each row leaves one change out of the whole.

| Without | Polls to replace | To renew |
|---|---|---|
| Nothing | 110 | 604 |
| Publishing in one round | 152 | 1,044 |
| Receipts | 187 | 1,404 |
| One leader that polls, and deputies that ask only the leader | 883 | 1,301 |
| Asking four endorsers first | 110 | 955 |
| One poll by an endorser for a whole generation | 110 | 1,339 |
| Sending only the renewed slot | 110 | 604, with 3.3 MB in place of 0.95 |

**One round.** The second round was there because a councillor may record a view and then restart on an old disk. If three more
than a majority answer, a majority is left anyway. It is also a poll: any other change's majority shares four servers with these, and
each has seen one of the two changes first. Revoked councillors do not count here, since each would take one from those four.
`model/` has it as `hurry`: 138,838 and 557,532 states of small groups and 5,000 random schedules of full ones show no stale read.
Without the margin no search finds one either, but a written schedule does.

**Receipts.** Each of seven endorsers published the bid again, to be sure that the bidder had no other. Now the councillors sign that
as they record it. The bidder chooses which signatures to show, so with a bare majority three liars could give it two slots;
`test_usurpers.py` does that. Two sets of 14 share seven. With fewer receipts, as in a grid that is mostly 0.3.0, the endorser
publishes as before. The model has no liars, so this rests on the argument and that test.

**No comparison for a renewal.** A newcomer acknowledges nothing until it has published that it holds the slot. So if a holder
publishes a higher bid and still finds itself the holder, nobody else has acknowledged anything in its slot. The model finds no stale read in
68,242 states, and one in 14 steps if the holder does not look.

**A roster** is fetched from one server at a time, and pushed only after 30 s. Its groups are found one at a time: the longest stop
of the loop with 900 servers is 12 ms, where it was 160.

## Why a renewal is not 200

Ten holders each publish a bid and then a tenure, which is 400 polls. All ten could share two publications, but none of them counts
in between, so the group could not save for six round trips, or for longer if the one that acts for all of them died. Three at a time
would cost about 300 in all, and needs new messages, a feature to switch on, and today's way as a fallback. Signing the old tenures
anew, under the same numbers, costs nearly nothing. But a device could then believe no view until that was done, and whoever had been
fooled meanwhile would stay so. I built none of these: a server's part of a revocation is now about 900 polls, in a minute or two.

## Faults found on the way

- **Full disks.** Three servers came back with no room, and then had some. Nothing told the leader, which looked once a minute.
  It now asks just those servers, at least every 6 s.
- **A flood of `Pin`.** A writer left 80 unsaved versions on three holders, and one of those could not supply them. Repair tried each,
  and for each asked everyone three times who had it. A script with 90 versions gave 2,163 to one server in a minute. A reader did the like for older
  versions, 416 times in one read. Neither now searches for a version of which it has just had a list.
- **False changes of address.** One try of a server's name that timed out was enough. Silence is no longer a failure, the same peers
  must fail three times running, and a name that resolves to what peers see is not tried. A real move takes a few tries longer.
- **Early timers.** The simulator passed everything, and a real grid left 17 tenures unrenewed after four minutes. uvloop had fired
  a timer a fraction of a millisecond early, and the polls that used to hide that were gone.
- **My pace was too quick** for a home uplink, once groups began 4 s apart in place of 10. That led to sending only one slot.

## Starting 1,000 local servers

Making the folders took 15 s in threads, and takes 4 to 6 in processes. One parent forking all the servers took 36 s on a busy machine,
and 25 parents take 13. With the changes above, 250 servers on 8 idle cores took 31 and 30 s, against 43 and 46 for 0.3.0.
A thousand took 51 s on 32 cores that other work was using too, with 1,300 s of processor time. The aim is 45 s.

The rest is founding 1,024 groups. A server needs 720 polls and 0.6 s for that while the machine keeps up. With 40 servers to a
shared core, polls time out and begin again: 3,700 polls and 1.7 s. A server's poll now ends only after 4 s without any answer, which gave 2,300 and
1.2 s, in one noisy run each. Nearly all the answers that a failed poll lacked still come later, so the next thing to try is a limit on the polls that
one server has open.

## Eras that start themselves

I left them. The keeper's signature would replace only the deciding: `disk_loss.py`, `Reopen` and a branch each in joining and endorsing, about 130
lines. The ranges of numbers, `since` and the substitute's log are what lets disks come back, and would stay. Servers of 0.3.0 go on
starting eras by themselves in a mixed grid, so the old way would have to be understood beside the new one. And a member could make no file in such a
group until someone fetched an offline key.

## Not measured by themselves

Fewer calls in ranking and merging (`bc32da5`), and waiting for one starting server at a time (`d75bcf7`), have only the combined figures above. Filling the newest copies first
(`7b6b73e`) came from a schedule in which repair spent 2 to 6 s on each of eight unsaved versions. Merging listed versions first was not enough. A scripted test shows the fix, and it was not timed.
