# Quotas that servers check for themselves

## The problem

Anyone can make file keys, so a limit per file limits nothing. Each header therefore carries a deed: the member's pass
from the cooperative, and the member's signature over the storage index. It is part of the signed header, so it
survives repair and any server can add up what one member has on its own disk.

That is the whole answer on ten servers, where each holds a share of everything. On 900 a server sees about 1% of a
member's files, and nobody sees them all.

## Options

`python bench/quotas.py` models 900 servers and a quota of 15 GB, with the servers' own estimator. An honest member
fills the quota with files of one size. A greedy one tries new keys until 200 in a row are refused.

| Rule on each server | Honest saves refused: files of 0.05 / 0.5 / 2 / 4 GB | Quotas that a greedy member stores |
|---|---|---|
| Its fair part of the quota | 29% / 100% / 100% / 100% | 0.9 / 0 / 0 / 0 |
| One share of the whole quota | none | 90 / 91 / 84 / 71 |
| That, and past the fair part ask 32 others | 0.6% / 2.5% / 1.3% / none | 1.2 / 1.4 / 2.1 / 3.7 |
| The same, halving the sample's estimate (chosen at first) | none | 2.1 / 2.5 / 2.9 / 3.7 |
| That, and [near the quota ask all](bugs/large-grids-allowed-four-quotas.md) (**chosen**) | at most 0.04% | 1.1 / 1.0 / 1.1 / 1.1 |

The two local rules fail for one reason: a single 2 GB file is twelve times a server's fair part, so no local limit
both admits it and bounds the sum. Refusing an honest member is worse than letting a greedy one have three quotas, and
the cooperative can revoke the greedy one, so the estimate is halved. Grids of up to 33 servers are asked in full, and
nothing is halved.

An accountant for each member, to which every server reports, would be exact. It was not built: it is state that must
itself survive lost servers and liars, and 900 servers would report on 40,000 members whether or not any is near a
limit. The audit keeps nothing on disk, and sends nothing for a member who is under the fair part.

## What it costs and lets through

- A save does not wait for an audit, unless the last one said "over". Then it is told to retry while the server asks
  again, so deleting takes effect within a second. The price is that each server lets one save through late. I first
  guessed that 25 simulated servers would stop a quota of 8 files by 11. They stopped it at 12, which is the bound: 8,
  one that cutting down the three highest reports can hide, and 25 / 7 late ones.
- Repair must work for a member who is over quota or revoked, so it is checked only for a version that seven witnesses
  deny. Without that, one server in league with a member could have its peers fetch any amount.
- A creation that was refused still left shares on the servers that had let it through, charged for good under a key
  that nobody had: 12.7 files' worth for 9 files made, on 25 servers. The device now deletes them, which leaves 9.3.
- Uploads in progress are not charged until they commit, but one sender's may take only twice the quota. New data cannot enter the last fifth of the disk.

## Over quota must not mean stuck

An overwrite takes space until the old version is pruned, so the plain rule "refuse whatever adds bytes" would stop a
full member from editing the directory from which they are removing a file. Edits that do not grow a file pass
instead. Alone, that would let a writer pile up versions and never announce one as saved, so the exemption ends when a
file's versions take three times its size.

## The bounds, as of 0.8.0

On ten servers, a member can store exactly the quota if they send each file to all ten, and all see the saves in one order.

On more than ten servers, the servers ask each other for counts, and each may let one more second of saves through. Beyond 33 they ask a sample, and then all if that suggests three quarters of the quota (`python bench/quotas.py`).
Holders can therefore disagree. If a save fails because a few refuse it while another is silent, the device counts for itself, and makes room or names the quota.
Full counts have a budget, so a member who keeps being refused may wait four minutes before a small deletion counts.

Whoever publishes a roster can withhold its list of quotas, as they could the roster. Servers then keep their earlier quotas, and `doctor` says so until the cooperative's file is published again.

On each server, a member may pass the quota by the 1 MiB that is meant for directories. These are not charged:

| What | Bound |
|---|---|
| Unconfirmed versions | Twice each file, or four times one of up to 1 MiB |
| Unfinished uploads | Twice the quota |
| Pinned versions | 16 GiB of files |
| Claims on unknown files that no version follows | One every 10 s |
| The last header of every deleted file | After a million deletions, a member can make and delete only five files a second |

New data never takes the last fifth of a disk, and stops when existing files' heads fill a quarter of the server's memory.
