# Saves that meet on one open file

## The problem

The far rows had been measured back to back. In an open loop, which is how members work, a save that found another
under way waited for it to be confirmed. At 40 ms and 20 Mbit/s a save takes 100 ms, so at only two a second a fifth of
them meet, and the p99 was 147 ms against a target of 110. Fetching ahead had already hidden the first round trip.

## Options

**Wait, and go out together** (last at `dd61fc9`). One version is in flight. It is simple, and the cheapest for servers.

**Send the next version at once under the old rule** (not built). It is unsafe. A saved version promised only the next
number, so a rival could hold the one after that, and the tie-break would let an unconfirmed sibling replace its save.

**Promise a block of numbers** (`4bfe1c9`). A saved version promises its session the next 16, so the session's versions are
like one ballot: every rival's claim is above all of them. Up to four are in flight. Only the oldest may claim or retry.
When it fails, those behind it wait, and each then finds out from the base whether it is already in.

`bench/saves.py --sizes 32M --reads 0 --link 40,20,0 --rate R`, 60 s, the same arrivals, on a shared machine. One run
each; p50 / p90 / p99 in ms.

| Saves a second | Waiting | Following | And a fetch for each waiting edit (`088a087`) |
|---|---|---|---|
| 2 | 97 / 108 / 147 | 97 / 99 / 111 | 97 / 100 / 112 |
| 5 | 98 / 126 / 157 | 97 / 104 / 129 | 98 / 107 / 145 |
| 20 | 131 / 188 / 236 | 107 / 139 / 172 | 104 / 128 / 168 |
| 5, with 1% loss | 100 / 137 / 180 | | 99 / 111 / 136 |

The last column helps only at high rates; with 280 saves in a run its p99 at five a second is the third slowest, and
within the noise. What remains is mostly the uplink, which each save fills for 17 ms.

## What it costs

On loopback it lost. There a save is work and not waiting, and smaller batches mean more of it. Timed alternately on a
quiet machine, three runs each, with the spare fetch also in the second:

| | Waiting | Following everywhere (`bc7d15b`) |
|---|---|---|
| 3,000 appends a second to one ledger, p50 ms | 4.3, 3.6, 3.9 | 5.5, 5.5, 5.5 |
| The same, each server's CPU for one, µs | 117, 120, 123 | 188, 180, 172 |
| 300 saves a second, p99 ms | 10.3, 9.4, 10.2 | 11.7, 12.1, 10.4 |

So since `64f72cc` a session follows only where fewer than seven holders have ever answered within 8 ms. It goes by the
quickest reply and not the mean, or an overloaded server would look far away and be sent four times the versions.

On a quiet machine at `70ded65`, five saves a second had a p99 of 118, 116 and 116 ms.

Following on near links only while edits are infrequent (`8a77394`, removed in `6920218`) gained nothing either. In four
alternate runs the p99 at 50 saves a second was 8.5, 8.3, 8.1 and 7.6 ms without it, and 8.7, 7.6, 6.5 and 7.4 with it. Beside reads
it was 10.8, 11.7, 8.7 and 8.9 against 8.0, 9.9, 10.0 and 11.8, and the reads' p99 rose from 4.7–5.7 to 5.2–7.5.

The other price is that an outage can leave up to four saves of a file with an unknown outcome, where it left one.

## What turned up

- A server regranted the claim that it held without checking its promise. A claim can also arrive from a peer, so one
  for exactly the next number could have been granted although that number was promised. No schedule had found it.
- A cancelled follower has used its number, so the save ahead of it must not hand that number on when it is confirmed.
- A version that eight servers refuse takes its followers with it. Without that rule a member over quota was told
  "unknown" in place of "refused".

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Several edits of one file

One open file's edits take effect in the order of the calls. An edit of up to 72 KiB *follows* any save of up to 1 MiB: it is
sent without waiting for that to be confirmed, up to four versions at once. They are confirmed in order. If one is not, it is
tried again under a new claim, and those behind it follow it again within that turn.
Writes, appends, splices and changes of names that have to wait go out together as one version. Any other edit, and any with `if_version`, gets a version of its own.
A device's turn carries all that has queued by then, in as many versions as it takes.
One whose notice comes late is covered by the notice of one that is built on it (`model/shared_turns.py`).
