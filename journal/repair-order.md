# The order of repair

## The problem

After 15% of 900 servers vanish, the survivors must move 974 TB over 20 Mbit/s uplinks. That takes about two weeks
whatever the order. Meanwhile 840,000 files have fewer than seven shares, and a save to one of them waits for a
fetch. The order decides for how long, and nobody coordinates it: each stand-in sees only its own queue.

## Options

`bench/real_size.py storm --orders ...` runs the product's placement, choice of stand-ins and ranking on a fluid model
of the links: 20 million files of 30 MB, 100 Mbit/s downlinks, seed 0.

| Order | Hours until all files have 6 shares | 7 | 10 | File-hours below 7 |
|---|---|---|---|---|
| None | 94 | 193 | 350 | 57 million |
| Fewest shares first | 91 | 224 | 342 | 47 million |
| By turns, at the stand-ins only | 72 | 156 | 307 | 32 million |
| By turns, at stand-ins and sources (chosen) | 47 | 99 | 308 | 25 million |

"Fewest shares first" is the obvious rule, and it hardly beats no order. All files of a group have the same holders, so
they all have the same count. Four stand-ins then take them in the same order: the first file goes from six shares to
ten while the last stays at six.

*By turns* mends that with no messages. Each file orders the slots that lack it by bytes of its own index, and a
server ranks the file by the shares that it will have once those ahead have fetched theirs. Every file then gets its
seventh share from one stand-in or another in the first quarter of the work. The price is that a server trusts those
ahead of it. If one of them stalls, a quarter of the files get their seventh share one round late.

The first version sent only "pressing or not" with a request, so sources served in order of arrival (`ec558e7`). The
model showed that uplinks are the bottleneck, so that is where the order must hold. `d9bcc10` put the rank into the
request. A server can lie about its rank, but it could lie about "pressing" too, and the operator's limit holds anyway.

## Checking the model

`bench/repair.py storm` killed 9 of 40 real servers that held 640 files of 512 KiB, with every server limited to
100 kB/s. `real_size.py` was given the same grid and the same nine. Times are those of the first look, at 40 s
intervals, that found at most two such files.

| | Model | First real run | After `8e58f3f` |
|---|---|---|---|
| No file has 3 shares | 165 s | 365 s | 165 s |
| No file has 4 | 245 s | not within 365 s | 325 s |
| Fetched in 365 s | 428 MB | 313 MB | 308 MB |

The first run exposed a bug that no test had. A job that started replaced its rank by the plain share count that it
had just seen, which threw the turns away exactly where they mattered. Sixteen files of one rank also shared the link
evenly, so none finished early.

The product still moves about 70% of what the model does. Our reading, from the queues in a simulated run, is that a
server's window stays taken by requests to busy sources while it could fetch less urgent files from idle ones. So read
the hours above as optimistic by a factor of about 1.4.

## What else the model says

| Question | Answer |
|---|---|
| How evenly do equal disks fill, at a mean of 80%? | 70% to 84% |
| Disks that differ by up to 50%? | 56% to 112%: eleven groups to a server is coarse |
| After the storm, if stand-ins were chosen regardless of space? | Median 91%, and 15% of the survivors over full |
| With 20 Mbit/s downlinks too? | Seven shares after 120 h, ten after 466 h |
| Files lost to a random 15%? | None in 99.6% of 20,000 storms. Otherwise whole groups of 19,500; the mean is 144 |
| One server lost for good? | 7.4 TB moved, in up to 51 h |
| A year in which 20% of servers die, each alone? | No file fell below seven shares in 200 years; the expected loss is 4 × 10⁻¹² files |
| 10,000 servers and 222 million files? | Disks fill to 73% to 88%, and 6% of 500 storms lose files |

Losses come from correlated failures, not from slow repair. At 10,000 servers we expect two things to break first.
A storm becomes likely to take some group's eighth holder, which only more shares would cure. And the 65,536 buckets
of the digests stop being fine: one missed save would make two servers list 3,400 files.

The model leaves out members' traffic, disks and ordinary absences. The last matters: a holder is replaced after 15
minutes but takes two days to rebuild, so a server that is off overnight costs a night of copying, which is thrown
away when it returns.

## Members first

While members use a server, repair keeps 160 KiB in flight and rests as long as it worked. One device saved 50 times
a second while one server rebuilt 400 MB (`bench/repair.py rebuild --size 8MiB --files 48 --saves 50`), on a machine
that was busy with other work:

| | Save p99 before | During | Rebuild |
|---|---|---|---|
| Giving way, two runs | 12 and 16 ms | 11 and 15 ms | 19 and 24 s |
| Not giving way, two runs | 12 and 14 ms | 61 and 149 ms | 6 and 7 s |

Runs at 200 saves a second said nothing: one device could not keep that rate up even with no repair.

## Wrong guesses

- That jobs made by notices could keep a guessed rank. A server that restarts empty gets many at once, and they hid the
  files in real danger. Jobs now record whether they were ranked from the holders' lists.
- That a rank could be fixed when a transfer joins the queue. A save may come to need that very file an hour later.
- That a low bandwidth limit should mean small transfers. Below 32 chunks the proofs take a rebuild over 1.1 times the
  file's size, so the limit now spaces out transfers of that size.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### `check` and `repair`

| Command | What it does | Exit code |
|---|---|---|
| `tenfold check CAP [--json]` | Makes each server prove its share: all of it up to 8 MiB, 300 random chunks beyond | 3 with fewer than three shares, or if the file is `undecided` |
| `tenfold repair CAP` | Replaces absent holders at once, has each holder read all of its share, and has what is missing fetched now | 0 once every server that can keep a share has all of it, and the [earlier versions](../docs/history.md) |

`shares` is counted chunk by chunk, and is that of the chunk with fewest: distinct shares of the newest recoverable version, at
most one for each server. So if each of the ten servers has lost a different chunk, it is 9. If no version that a read could
return has three, it is the count of the one that comes nearest. `servers` gives each server's newest share, if it proved all
of that one or of the one that is counted. `damaged` names those that lack some chunks, failed a proof or did not finish it.
`undecided` says that [an unfinished save](../docs/design.md#only-a-version-that-stays) keeps the file from being read. `repair` then exits with 3 too.
`earlier` has the number of earlier `versions` that four servers list, and the `shares` of the one with fewest. Those are not proved, and `-r` leaves them out.

On a file that is saved meanwhile, `repair` is content with a share of the version that it began with, or of a later one.

On a grid of ten with three down, `repair` succeeds with seven shares, because there is nowhere to put more. When a
repair is slower than about 0.5 MB/s, with a second more for each earlier version, the command stops waiting and exits with 3; the servers go on with it.

### Fetching a share

1. Ask the holders which versions they have, and other servers of the group if that is not enough. Take the newest
   version with three distinct shares that is not older than one known to be saved. No witnesses are needed. In a backlog,
   one holder is asked, if the summaries of four have just shown the same saved version and none a later one.
2. Compare its tree with those of the copies held here, from the root down. What is the same is not fetched, nor are holes.
3. Fetch the chunks that differ from three servers and code them again, which costs 1.08 times their size. If a server
   has this very share, as in a planned move, copy it from there for a third of that.

A difference of up to 1 MiB is fetched at once, or of up to 128 KiB while a write waits. Beyond that the server starts an incomplete copy
and fills it 32 MiB at a time. It takes edits meanwhile, and a restart costs at most the last 32 MiB. Of many incomplete
copies, it first sees to the oldest and the two newest that other servers list.

A version that no signed statement calls saved must be on three different servers. One liar can offer any share of an edit that needs
no data, such as a truncation that every server refused. That other servers doubt the version is no evidence, since they may have heard of
it from the liar.

Three listed shares may be rotten or false. Unless a version is known to be saved or is on six servers, a holder
therefore also sees to its share of the next recoverable version below, and so on down.
If readers may [pass a version over](../docs/design.md#only-a-version-that-stays) because of a higher claim, a holder gets the older ones first.

A version whose valid shares do not code back to its own leaves was coded wrongly by its writer. It is logged and not
tried again; the next save replaces it.

### Order and pace

Both the fetching server and its sources work in this order:

1. Files whose save is waiting for this server, and small catch-ups that a write waits for.
2. Files by their number of shares, fewest first. Servers that rebuild the same group start on different files, so all files
   reach seven shares before any reaches ten. From eight shares on, sources also prefer the servers with the most left to fetch.
3. Copying ahead of a planned move.

Repair plans its transfers within the volunteer's [`bandwidth`](../docs/design.md#sharing-a-home-line). While members are using a server, it keeps as much in flight
as delays small requests by under 15 ms, within its [budget](../docs/design.md#overload), and gets a quarter of the disk.
A share that is being uploaded is left to its writer while new parts keep coming. A repair that fails is tried again at least every 15 minutes.

A file that has seven shares and lacks several is rebuilt once. A server with over 32 files waiting uploads their shares to the other holders that have
nothing of the file, so three missing shares cost five shares' worth of traffic and not nine. It does so for files of over 1 MiB. A holder that takes them at under
100 kB/s is left to itself for ten minutes.

### Spare copies

| Why the holder cannot | Who asks |
|---|---|
| It has had a newer version that may not be recoverable, so it must refuse the older one | That holder. On a grid of ten the copy goes to another holder, so all ten shares exist. `check` and `status` count one for each server, and show fewer until the next save |
| It is away, and [too few servers are up](../docs/design.md#when-holders-are-replaced) to give its slot to a stand-in | The first holder that is left, when a stand-in would have copied the shares, and after 25 s at the earliest |
| Either | `tenfold repair` |

### Shares that have moved

A handed-over share or a spare copy is freed only when all of these hold:

- The slot's holder has that version, or a later one that is shown to be saved. One that is only newer than a saved one will not do.
- It has just read back from its disk, and validated, every chunk that is about to be freed. So a replacement that is incomplete
  or has rotted frees nothing, and its holder learns what to mend.
- It has sent two random chunks, and no slot has changed hands meanwhile.
- If it has another share of the file too, all this is true of that share and its holder, and so on. Two shares on one disk
  are lost together, so no freeing may lower the number of different servers that hold different shares of a chunk.

A lying holder could still drop its share afterwards, whatever it had proved. It is then one of the three that a file can do without.

Until then the former holder tells the group's holders that it has shares, and a holder that lacks its own names such servers to whoever asks
about the file. So reads and `check` find shares that have yet to move. Such copies are charged to nobody.

A server that is leaving asks the waiting stand-ins that it depends on to copy at once. It is not held up by a version that seven witnesses deny.

The header stays. A server that lost its slots while it was away keeps
their shares for up to an hour after it returns, since it will be given them back.

### Scrubbing

Each server reads all its shares and checks them against their signed roots: at 256 KiB/s, or as fast as one pass in 14 days
takes. It uses the disk only when nothing else needs it, unless it is behind that timetable: then it ranks as repair. It rests for up to a day between passes, and resumes where it was after a restart. Fellow holders also [audit](../docs/design.md#audits) each other.

### Figures in `tenfold server status`

Files by number of shares is an estimate from the counts that holders exchange. One holder of each group reports it,
so the figures of all servers add up to the grid's. The other repair figures count from the server's start.
