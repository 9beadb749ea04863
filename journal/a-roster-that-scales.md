# A roster that scales

## The problem

The roster of 1,000 servers has 430 kB, of which half repeats the founders, and 3,000 revoked members add 100 kB. After each change every
device fetched it whole: 21 GB for 40,000 of them. On a thin line a second server was asked after 2 s, and then a third. `publish` sent
32 copies at once. And a changed quota took 43 bytes of it for ever, so `coop` could not raise everyone's.

## Sending changes

| Option | One revocation | Why, or why not |
|---|---|---|
| Compress it | 58 kB with Zstandard, 145 kB with zlib, whose window misses the repeated founders | Still twelve times the aim of 5 kB |
| The keeper signs each amendment, as in a log | Not built | Every field needs a rule for amending it, and so does merging two copies. Release 0.5.0 could not be given the result |
| The receiver sends hashes of its pieces, as in rsync | Not built | Needs no history. But admitting a server changes 20 to 30 entries all over the roster, so the hashes alone take kilobytes |
| **Patch the signed bytes** | 0.2 kB | The receiver ends up with the very bytes that were signed, so no rule of trust changes, and no feature is needed |

A patch is Zstandard with the old roster as its dictionary. Admitting a server gives 611 bytes at level 3, 514 at level 9 in 3 ms, and 459 at level 19 in 62 ms.

Passing received patches on would save those 3 ms, but a liar could pad them, and every honest server would then send the padding. So each
makes its own. The cost is that a server that missed a roster has no patch from it. That is why an asker first offers only 16 KiB of room, and tries the others.

## Quotas

| Option | Why, or why not |
|---|---|
| A new pass, which the member shows | Nobody shows a lower one. And a colleague's save is charged to an owner who is not there |
| Passes that expire | The keeper's key is offline, and 40,000 members would stop if they were late |
| A list with its own signature and serial | Needs its own rules for rivals and for a change of keeper |
| A floor for everyone, in the roster | Solves only raising, and would override a small quota that is given later |
| **A list whose hash is in the roster** | It is exactly as new as the roster, and inherits all its rules |

The first plan was that a server takes a roster only together with its list. But devices and servers of 0.5.0 carry rosters too, and have no list, so revocations would
have lost two of their ways. Refusing growth until the list comes was no better: whoever published a bare roster could stop the grid. So the earlier
list stays in force, as the earlier roster did on a server that had not heard. `model/rosters.py` visits 400 states, and fails without any one of six rules.

A device could have believed most servers about its quota. The roster used to prove it, so it gets a proof: one of 1,024 shelves and ten hashes, 1.1 kB.

## `doctor` at 1 Mbit/s

We had guessed that the roster was its trouble. With 1,000 servers it was not. Each server named the ten holders of each of its groups, 7 MB in all, and
200 knocks at once overflowed the asker's own router. In the simulator, whose runs differ only by their keys:

| | Time | Finding |
|---|---|---|
| With patches alone | 108 and 110 s | UDP "does not get through" to about 245 healthy servers |
| Holders are named only for groups that are short | 36.5 s | The same |
| Questions are paced, with all holders named | 102 and 107 s | No port is blamed, but some lists come too late. So those are now asked for once more |
| Both | 39 s | All is well |

## The result

`python -m bench.roster`: 1,000 servers, 40,000 members, a roster of 530 kB, 1 Mbit/s each way. It is simulated, with servers that hold no files.

| | On a device's line, both ways | To each server |
|---|---|---|
| Revoke or rekey a member | 1.0 to 1.1 kB | 0.2 kB |
| Change one quota | 1.0 kB | 1.0 kB |
| Raise everyone's | 1.0 kB | About 0.5 MB the first time, then 21 kB |
| Admit or retire a server | 1.3 to 1.4 kB | 0.5 to 0.6 kB |
| `join`, up to its first save | 11 s, 1.5 MB, mostly to ask every server whether the invitation was used | |
| `publish` of 40,000 quotas | 22 s | |

Two changes miss the aim, and each comes once. The first change of servers in a grid that was founded with 1,000 gives each a reach, a patch of 4.9 kB. The 1,025th server splits every
group, 15 kB. A table of revocations costs 34 bytes a row.

It costs one more dependency, and an invitation for a server grows by the list, to 1.5 MB with 40,000 different quotas.

## False patches were cheap to send

A patch of 534 bytes that unfolded to 16 MB took a server 51 ms to refuse, and any member could send it without a pause. No edition may now be larger than a message, which leaves about 3 ms,
and after false news a sender's patches are ignored for a second. One server that claimed a huge roster number also raised `RosterNotSpreading` for all others; the grid's metrics now give none above the signed one.
