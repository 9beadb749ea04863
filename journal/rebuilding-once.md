# Rebuilding a file once for all its missing shares

Each holder used to fetch three shares to make its own. A 15% loss then moves 970 TB to replace 323, and uplinks are the limit.

| Option, in the storm's model without members | TB | Hours to seven shares; to ten | Price |
|---|---|---|---|
| Each for itself | 970 | 37; 177 | |
| Always rebuild once | 669 | 72; 129 | Endangered files wait behind eighth shares |
| Rebuild once when a file has seven | 673 | 37; 129 | Chosen |
| A regenerating code | 486 to 647 | 26 to 34; 105 to 124 | Owners must rewrite every file |

## How the shares travel

The builder could keep the others' shares as spare copies for them to fetch. That writes each twice, needs a comparison of
the group to free it, and makes the builder recount its members' usage. A new message would have needed a feature. But a holder
already takes validated parts from anyone, and gives way to an upload that is arriving. So the builder just uploads, and only
the sending end is new.

No builder is elected. Each file already puts the holders that lack it in an order, so they begin on different files. One that
has finished its own part takes the others' files in random order: in their order it would catch up, and then do every file
at the same time as they. A receiver that is slow would hold the builder back, so it is left to itself.

## What it gains

| Where | Each for itself | Passed on |
|---|---|---|
| Simulator, three emptied holders: shares moved for each file | 9 | Between 5 and 6 |
| `bench/real_size.py storm --samples 8 --step 3600`, seeds 0 and 2: TB | 970, 968 | 748, 748 |
| Hours to seven shares | 48, 64 | 47, 63 |
| Hours to ten | 244, 250 | 200, 205 |

With the old window (`--alone --intake 0.7MB/s`) the same model needs 158 to 221 h, and 773. The goals were two days and
seven, and both are missed: even whole uplinks (`--spare 1`) give 39 to 52 h, and 175 to 177. The first table's 129 h came from
a model in which receivers waited for the builder. Here a builder whose uplink is full passes nothing on.

## The model against real servers

`bench/repair.py storm --servers 20 --files 600 --size 1200000 --lost 1 6 7 12 18 --bandwidth "4 Mbit/s" --saves 20 --seconds 300`, once:

| | MB moved | Files with seven shares, after 155 s; 185; 215 | With ten, after 275 s |
|---|---|---|---|
| Model, each for itself | 1,121 | 159; 40; 5 | 192 |
| Model, passed on | 707 | 200; 93; 7 | 300 |
| Real | 995 | 157; 73; 31 | 252 |

The real run lies between the two. Its servers had only about 45 files each to fetch, and pass on only while over 32 wait.
The model had whole uplinks here, since small messages do not count against `bandwidth`.
