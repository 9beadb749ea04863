# Nights off, revocations and full disks

Four targets for storms were still missed in 0.2.0. Times are from a machine with other work on it, so most figures here are counts.

## A server that is off for a while

It moved 9.7% of its shares' bytes in the field, and 7.6% in the simulator with the same files and edits. None of that was waste: 2.5% of its
shares had changed, and rebuilding a record takes three. A stand-in gets each new record from the writer, and the returning server can copy it for a third of
that. But a lone holder kept its vote for 15 of the 17 minutes.

| Grace | Verdict |
|---|---|
| 15 minutes | 7.6% |
| Until what the holder has missed outweighs an adoption | Not built. It needs counters for each group, and would lose the first sitting in each |
| 2 minutes (chosen) | 3.5% and 3.0% in two seeds, and 4.3% in the field. An absence of 2 to 15 minutes now costs a full server's stand-ins about 150 MB of headers, once |
| None | Not built. Every restart of a full server would move all its slots twice |

## The revocation

I had blamed the copying. Counting servers' requests in the simulator (48 servers, 64 groups, three revoked) showed polls instead. A revocation renews nearly every
group, all at once, and each of a renewal's seven endorsers pushed the whole view, with its certificates, to the whole council.

| For each server, in the worst 5 s | Polls a second | Sent in polls and their replies |
|---|---|---|
| 0.2.0 | 598 | 1,720 kB/s, more than a 5 Mbit/s uplink |
| Groups in turn, and a view only for those that lack it | 203, then about 50 | 122 kB/s, then about 45 |

The price is that revoked keys can sign for some groups for two to four minutes, in place of 20 s. On 40 real servers held to four cores
(`bench.scale run long-storm --servers 40 --files 600 --devices 20 --processes 2 --load 0.01 --pace 0.5`), 23 saves failed after the revocation with
0.2.0 and none now. The transport changed between those runs too. A few files show seven to nine shares at the moment when the load stops, and all 600 have ten 15 s later.

## Disks over full

A stand-in with no room is a group's last resort, and that cannot be helped. But it usually stands in for other groups too, whose councils do have room. It now
reports a negative room, and is relieved there. In six storms of the model, the fullest disk was at 105.5, 105.5 and 101.1% in three, and is now at 100% or less in all.

## Decoding once

The model tried it at `61b3af6` (`real_size.py storm --samples 8 --step 3600 --decode-once`). A file's first stand-in rebuilds the others' shares with its own, and keeps
them until they are fetched.

| 900 servers, equal disks; unequal ones in brackets | Each for itself | Decoding once |
|---|---|---|
| Moved | 970 (943) TB | 669 (655) TB |
| Until every file has seven shares | 37 (43) h | 29 (34) h |
| Until ten | 177 (175) h | 131 (137) h |
| Millions of file-hours below seven | 14.2 (12.8) | 13.7 (11.9) |
| Most that one server keeps for others | | 492 GB |

It does save 31% of the bytes. But the time in danger falls by only 4 to 8%, both targets are met without it, and the disks are 94% full by then, so a sixth of a disk is
not to be had. Handing the shares over at once would need no room, but would put a file's tenth share before other files' seventh. It was not built.

## Four holders vanish

| Step, with 19,500 other files in the group | Takes |
|---|---|
| Noticing, and one poll | 6 s |
| The bid | 1.5 to 1.9 s, of which 0.5 was a wait for the dead holders. That is gone |
| Adoption | About 4 s of a core in the simulator, and 6.5 s in the field on the busy machine. Two seconds are two signatures for each file |
| Becoming the holder, and the save | 2 s |

That is still on the edge of the 15 s: 15.9 to 18.7 s on quiet machines, before the states came over streams, and 15.0 s in one run on the busy one afterwards. A save that began
after the stand-ins' bids also lost its allowance for the wait, because they answered. That is mended.

Three ways to shorten the adoption were rejected by argument. Trusting what four holders agree on leaves forged signatures in the store, since ids do not cover them. Having three
more holders confirm the bytes costs the six survivors as much as it saves. Adopting only notices would give stand-ins other summaries than their fellows, and so end incremental comparison.

## What could be removed

Each was switched off, and the simulator's scripts were run.

| Without | Result |
|---|---|
| `repair/spares.py` | Kept. A group that has lost seven holders stays at three shares until someone runs `repair`. By the binomial, one storm in four leaves such a group |
| Spare copies for a holder that must refuse | Kept. Eleven scripts fail |
| Receipts | Kept. A watch never gives a save whose writer and next claimant died |
| Asking the holders of a takeover | Kept. Seven scripts about doubts fail |
| `Intake`'s preference for the same share, which `Gathering` lacks | Kept. Every hand-back moves three times the bytes. `Gathering` would also need its pace, its patience with busy sources, and several versions at once |

Eras that the keeper signs were not tried. What did go: each witness's own record of its invitations, and repair's own comparison of versions.
