# What repair and history do in a storm

## The problem

Every storm had been run with 500 shares on a server. With 222,000, a ten-second power cut of 36% of the servers made
saves fail for minutes. Profiles showed that the quorums were not the cost. Repair and history were a large part of it:

- Stand-ins compared and copied whole groups for servers that were back within seconds. All of that was thrown away.
- Each `CompareKept` went through every file of its group, at both ends: 54 ms for 19,500 files. With 20,000 shares on
  each of 30 servers, history and its scans took 1.2 of the 2.3 cores that the servers used, in the calm.
- Repair and history were guaranteed 90 requests a second, and joining only 20.
- A share cost two dozen requests to copy, and as many to free.

## Requests for each file

`python -m bench.repair_requests` counts them in the simulator, for 100 small files that are two days old. Half have an
earlier version. `CompareKept` is included, although it does not grow with the files.

| Event | Before | After |
|---|---|---|
| A holder refills its disk | 26.4 | 10.4 |
| A holder returns to files that have changed | 64.6 | 12.5, or 23.4 if the feeds tell of them before the review does |
| Four holders are replaced | 108 | 1.9 |
| Half of the files are edited meanwhile | 2.0, since all had been copied | 1.3 |
| The four return within two minutes | 131 | 32.9 |
| Four stay away, for each share | 30.2 | 13.6 |
| They return, for each share | 24.7 | 9.8 |

Each change removes requests of one kind, so its gain can be read off by itself.

| Change | Gain |
|---|---|
| Stand-ins of a large group do nothing for two minutes | Replacing four holders: 105 requests a file to none |
| A job goes by the summaries that its review has seen, and asks one holder for the header | `Look` for a copy: 9 to 1 |
| A backlog asks for the lists of 16 files at once | `GetKept` for a copy: 9 to 1. The last 32 files go singly |
| A holder does not ask about a file at which fewer than three differ, until the group is calm | A return: 36 `GetKept` a file, by holders that lacked nothing |
| A former holder says which midnights it has to pass on, and a successor that has them asks nobody | `GetKept` for freeing: 14.5 to 0 |
| The archive keeps the sums of its digests up to date, and unsettled files are found without a scan | History and comparing in the calm: 1.2 cores to 0.3, with more comparisons |
| A holder that waits for a file's current version does not ask for the earlier ones again | 81 `GetKept` in 18 s for one file, to at most 18 |
| An earlier version that came as a change is filled from its base | Stand-ins fetch under 38 MiB for a file of 32 MiB, from 48 |

A job that is under way also ignores word of a save that it has already taken. Before, each of nine feeds made it ask all
nine holders again. Freeing shares now waits for the budget, and a large group compares its lists at most every 20 s.
Those three were not measured by themselves.

Three `Supply` requests are the least for a small share, and each earlier version adds three `Fetch`.

## What was not done

| Option | Why not |
|---|---|
| One envelope for any requests to the same server | It would lower the count and none of the work. Nine `Look`s are nine rows read from nine hard disks, in an envelope or not. Only the lists of earlier versions are batched, since dating a copy does need every holder's word |
| Asking only three holders when a write waits for the repair | Such jobs are now over half of repair's questions in a storm. But a job counts the witnesses among its answers to tell whether the save needs this server. With three, every large catch-up would outrank all other repair |
| Waiting two minutes in every group | A group of up to 32 files is copied in seconds, and small grids would only be repaired later. With seven holders away no share is to spare, so there is no wait either. At the real size the wait is 0.15% of the 22 hours that the sixth share takes |
| Counting a file of which only a notice is known as one that exists | A first trial did so, because such a summary read as a deletion, and cost 81 `Look`s for each edit that stand-ins missed. Those rows could then never be buried, and would count as files. A flag of its own has neither effect |

I expected a returning holder's 45 `GetKept` a file to be its own retries. Four fifths were the other holders', who saw
that its digest differed and could not tell who was behind.

## Ten shares sooner

After a loss of 15% of 900 servers, the model in `bench/real_size.py` took 200 hours to give every file ten shares. Full
uplinks would need 121. A study had suggested one builder for each file, to move 669 TB in place of 748.

The bytes were not the main cause. Uplinks were 95% busy until hour 132, and then under 20% for two more days. Files
with nine shares come last, so a server with three such slots started at about hour 100, and needs 90 hours alone.

| Order at the sources, and builders | Hours until all have 7 | 8 | 9 | 10 | TB |
|---|---|---|---|---|---|
| By danger, as it was | 47 | 88 | 117 | 200 | 748 |
| Only the first in turn builds a file | 48 | 93 | 132 | 202 | 748 |
| A builder waits for its own uplink, and never builds for itself alone | 47 | 95 | 114 | 189 | 691 |
| Passing on goes before all else on the builder's uplink | 71 | 103 | 113 | 189 | 691 |
| From eight shares on, the longest backlog first | 47 | 91 | 144 | 148 | 749 |
| From seven on, and builders wait | 48 | 134 | 136 | 140 | 692 |
| **From eight on, by backlog and danger together (chosen)** | 47 | 91 | 116 | 151 | 755 |
| The same, and builders wait | 47 | 101 | 116 | 159 | 691 |

These runs had `--samples 8 --step 3600` and seed 0. With the default options and seeds 0 and 1, the chosen order takes
149 and 153 hours, from 200 and 205. With the coarse options and seed 2 it takes 164, from 205.

So it is 6.2 to 6.8 days, where the target was six. The one order that meets it leaves files at seven shares for two
days longer, when a single further loss stops their saves. The chosen one delays no earlier mark by over four hours.
Waiting builders save 8% of the bytes, but a few of them then end last. Uplinks are now full to the end, so any further
gain has to come from those bytes, or from the first 18 hours, in which most stand-ins wait. A keeper who revokes the
lost servers ends that wait.

A server can lie about its backlog, as it could about its rank. That wins it a place only among files with eight shares.
