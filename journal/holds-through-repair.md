# How holds outlast repair and hand-overs

## The problem

[A holder frees a copy only on the day on which it came](holds.md). But repair and hand-overs make old copies *come*
again. Once four of a file's seven honest disks have been refilled on one day, a thief's overwrite frees the old version
there, and three liars deny the rest. With the rule on holders alone, the simulator lost the midnight's version in
this way, and whenever the disks of a held version were emptied in turn.

A first model had an answer: adopt what four list for the same midnight. It had no chunks, crashes, twins, interrupted
hand-overs or full disks, and its repair always heard everybody. `model/holding.py` has all those, in two groups, and
runs the product's own rules. `protocol/file/vouching.py` has the result.

## What the larger model and the simulator found

| Simpler rule | How it fails | Now |
|---|---|---|
| Date a repaired copy by its signed day | The thief signs last week, and one repaired holder and three liars vouch for that | Four holders' word |
| Take the day from the answers that repair has anyway | Repair stops at three answers, and all may be lies. Even seven can have only three honest ones | Dating is a step of its own. It is repeated while silent holders could make the copy older |
| Keep the files that await their day in memory | A crash between the copy and its day leaves the server `up` with a wrong day | One mark on the disk. A start that finds it searches the rows |
| Adopt earlier versions only on top of a whole current copy, as for history | The thief calls saved a version that nobody has. No new disk ever gets a current copy | After four tries in vain, a held version is stored whole |
| Adopt only what has a lower number than the current version | A final deletion may have the number 1 | Any number |
| Compare only the shelves | The thief leaves an unconfirmed version on six holders. The good one stays in their rows beneath it, and new disks get only the top one | Such copies count in the digests |
| Let a former holder free what its successor has as current, or has no room for, or what a header has erased | Each loses the hold once four slots have moved | It waits for the midnights, until the hold ends |
| Count only the servers that answer, to decide that nobody could vouch for a version | Former holders that are briefly silent each decide so | Silent ones count as listing it |
| Base an adopted version on the next one, whole or not | The thief's next one can never be completed. This one was argued, not found | Only on whole ones |

The model fails if any of 20 rules is left out, each within 51 schedules. With all of them, 2,000 schedules pass.
The 29 simulated cases of `tests/versions/test_passing_holds_on.py` that were also run without this change all failed.

## Other options

| Option | Why not |
|---|---|
| The successor believes its predecessor's day | A liar that hands its slot over would leave an honest holder listing the thief's version, and the next liar makes four |
| Put each copy's day into the summaries that holders compare | Holders differ by a day for good reasons, and every such file would differ for ever |
| Hold every copy that repair brings, without asking | A holder that lags behind a busy file would hold every version, and then refuse saves |
| Note each undated file on the disk | A refill would put a whole disk's files into the manifest |
| Count only holders and former holders as witnesses | Built in the model, and dropped. Any councillor can offer shares as a former holder, so it stops no liar |

## Wrong guesses

- I took a copy that others have not replaced to count for the next midnight from 23:00 on. A holder that lags would then
  adopt each passing version of a busy file for two hours. So I counted only midnights that are surely past, and the
  model then lost a saved version beneath an unconfirmed one, when disks were emptied at 00:20. Now the newest saved
  version counts at once, and others only after 01:00.
- The model first let a former holder go once it owed no midnight. That lost today's copies. Servers already had the
  rule for those, and the model lacked it.
- On real processes, a server that had just been refilled never handed a hold over, and `leave` waited for it. A new disk
  has no sure date yet, and by that date of 0 every successor seemed to lack a midnight. No simulated case had let a
  refilled server leave.

## A chunk whose third share lies in another version

Holders that have missed several edits keep a held version's chunks under older names. A holder moves them over when it
adopts the version, but a former holder did not. The model had assumed that repair runs before a slot moves, and hid this.

Of the seven honest holders, one has both of a file's edits, three have only the first, and three only the second. The
file is deleted after midnight, and two of those with only the first edit leave. Fewer than four list their copy, so
they freed it, and the first edit's chunk had two honest shares left. Nothing was lost if only one left, if nobody lied,
or if the version was still current.

| Option | Outcome |
|---|---|
| The former holder keeps its copies until its successor has each later held version | Needed, but not enough. Nobody fetches the chunks that it keeps, so the version stays unreadable. The model shows it at once |
| The former holder moves its chunks into the later version, and hands that over | Not built. It writes to a disk that is being emptied, and a shelf has room for one share of a file |
| The successor borrows from its predecessor, which has the same share | Not built. Two servers that have swapped slots each wait for the other's shelf |
| Any holder takes a held version's chunks from any held copy on any server, and the former holder waits | Chosen. A leaf covers all ten shares, so a record proves itself under any version. No message is new |

The model now moves slots at any time, and has a second kind of schedule in which no repair has run. Random weather
alone did not find the loss in 300 schedules, since it needs two edits that different holders miss. The new kind does.
In the simulator the version now outlasts the leaving of two honest holders, and of all seven.

The new schedules also faulted the model itself. It let a former holder drop a version that nobody can rebuild, even
while nine servers were silent, and that copy had the third share of a later version's chunk. Servers never did so.
So the obvious cure for the stall below, to stop waiting for what cannot be rebuilt, can lose data.

## What is left

- **Repair can pass the ceiling.** The thief can fill each holder with other versions, and the liars vouch for all. Each
  needs an honest holder that took it under its ceiling, so the bound is seven ceilings. The most in the model's random
  schedules was 1.8 quotas. In the simulator, sending each of nine rewrites to four holders reached 1.9, with no liar.
- **A thief can keep a server from leaving** for eight days, with a version that its successor cannot get. A refilled
  server shows as `lacks history` for as long. One whose hashes nobody has cost it about 3,800 requests at each try.
  A miscoded version no longer does, if its records can be served: the successor copies the leaver's own share.
  A leaver with no chunk of a version still cannot just go. An honest truncation leaves such copies too, and it may be
  one of the four that vouch for it. The successor would have to list the version without its chunks, and prove that
  it lacks no more than the leaver does.

`tests/versions/test_open_holds.py` has expected failures for both.

## Cost

A save costs nothing more. Each file that repair brings from before today costs one request to each fellow holder, and
one row in the log. A hand-over of such a file costs one more request and sync on the successor, which asks again.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### What servers do

What a file contained at midnight is [held](../docs/history.md) for eight days, and repair and hand-overs pass that on.
`protocol/file/vouching.py` has the rules. `python -m model.holding` checks them against a thief and three liars.

| Event | What servers do |
|---|---|
| Repair brings a copy from before today | It gets the day that four other servers list for it, so that it is held like the others. The server shows as `catching up` until then, also after a restart |
| A holder lacks a held version, or some of its midnights | It adopts what four others list, whatever the owner's quota. Former holders count, including stand-ins that have handed their slots back, and devices read from them meanwhile. With no room on its disk, it shows as `lacks history` |
| The current version cannot be repaired | The held ones are fetched all the same, whole |
| A slot moves | The former holder keeps each copy until its successor has it on disk for the same midnights, or the hold ends. One that fewer than four could list stays only until the successor has the later held versions, whose chunks it may have |
| Too few servers have a chunk of a held version | It is taken from any held or current copy that has the same chunk, also on a former holder |

So `tenfold server leave` can wait for up to eight days, if a successor cannot take a held version. A thief can arrange that, with a version whose chunks nobody has.
Repair ignores the owner's ceiling, so a thief who fills each holder with other versions can take more room than that.
