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
