# A monthly limit on traffic

## The problem

`bandwidth` limits a rate, and only of large messages. Small saves once brought in 3.5 MB/s against a cap of 50 kB/s. A volunteer on a metered line could
neither see nor bound a month's total.

## Counting

Bytes are counted at the sockets, with IPv6's headers. Datagrams are counted in C, since a Python call on that path costs microseconds.
For a save and a read of 60 MB in a network namespace, ten servers' meters said 305 MB and the kernel 283 MB. The kernel counts one header for many segments on loopback.
An idle server in a grid of ten counted 4.8 kB/s, or 13 GB a month. The smallest limit was 30 GB at first, and is now 100 GB.

## Planning

| Option | Why not |
|---|---|
| An even rate all month | 100 GB would allow 16 kB/s each way, even in a grid that never comes near the limit |
| No slowing until the limit | One refill spends it in a day, and the server is gone for the other thirty |
| Slowing small saves too | A holder that answers late is worse than none, and a datagram is paid for before it can be refused |
| **Free while the remaining days keep three quarters of an even part; then the rate at which the rest lasts** | Chosen. In the planner's test, endless repair uses over 97% of the limit and the server never rests |

## At the limit

Handing the slots over, as a leaver does, would send the whole disk, which is many months of traffic. Refusing only some requests would make a new kind of
half-present holder for every quorum rule to consider. So the server shuts down as for a reboot, and only tells callers why. All that is proved of absences applies.
It does not answer `GetStatus` with empty figures either: `server leave` takes a count of no groups to mean that the disk may be wiped.

A wrong guess was that a resting server costs next to nothing. Nine fellows' calls made 1.9 kB/s, and one device that saved twenty times a second raised that to 6.2 and 7.1 kB/s.
So 2 kB/s and a quarter of the server's usual small traffic are held back for the rest of the month. That quarter is an estimate from the share of polls in a save, and
has not been measured on a large grid. No server can stop what others send it.

## What it costs members

A save need not wait for up to three slowed holders. With six of twelve servers slowed to the floor of 10 kB/s, one run saved 4 kB in 0.3 s and read 1 MB in 4.4 s,
but took 178 s to save 1 MB. The rate alone accounts for 36 s, and [the rest was repair](bugs/slowed-holders.md).

## Everyone at once

The first planner rested until the month ended. Holders of the same files see the same traffic, and most months begin on the 1st, so like limits run out together.
Its test had steady small traffic, and charged a resting server whatever the planner itself had estimated. Running the real account minute by minute, with uneven traffic, showed:

| Limit and demand | At first | Now | Change |
|---|---|---|---|
| 100 GB; one hour at 3.5 MB/s on the 1st | Rests all month, with at most 13 GB used | No rest | Calls in vain are estimated over five days, not one |
| 500 GB; small traffic of 1.1 to 2 times that | Down for days on end, 21 at worst | Runs at least two hours of every day | A quarter of an even part is held for each later day, and a rest ends at midnight UTC |
| 340 GB; 100 kB/s and a refill | Down for the last 8 days | No rest | The head start was spent in the first hour, on an estimate that took the rest of that day to be idle. It now goes by the rate so far, and leaves room for the slowest repair |
| 1 TB; a refill, and a busier last day | Down for 84 minutes | No rest | A day's need is kept spare, which costs 1% of this limit |
| The smallest limit and a refill | Rests | No rest | Senders go no slower than 10 kB/s, which is 54 GB a month both ways. So 30 GB could not be planned for |

Two other ways were only reasoned about. Resting in turns would hide a shortage of up to three tenths on ten servers, but beyond that no seven are up together,
and on a large grid each rest starts refills that spend others' traffic. Spreading the days of renewal would let a provider's month hold more than the limit.

The price: a limit is now kept, in that model, for small traffic of up to twice the limit. The first planner's earlier rest kept it up to about four times; beyond that, calls in vain pass it under any plan (K74).
At 3, 4, 10 and 90 times a limit of 100 GB it uses 1.06, 1.3, 2.8 and 23 times that. All but about a quarter of the limit would reach it even if it never ran, and a test holds it to that.
A server that returns daily is also refilled daily, at its slowed rate. That has not been measured on a large grid.

## The least bandwidth

At the cooperative's peak a server gets 33 small saves a second, about 0.45 Mbit/s, which no limit slows. `server join` refuses under 1 Mbit/s.
A lower figure in an existing `server.conf` is only reported: refusing it would keep a server from starting after an upgrade, and its shares with it.
