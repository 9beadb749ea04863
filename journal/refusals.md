# When a writer may say "not applied"

## The problem

Release 0.3.0 said "refused" or "unavailable" once eight holders had refused a write, because two servers cannot
supply three shares. But a refusal is only a server's word. With eight full disks, two honest holders and one liar
kept an append, and the next writer built on it. The member repeated it, and had the line twice. Three liars did the
same to a refusal for quota, which all ten had given.

`tests/protocol/test_refusals_model.py` puts every such case to the product's own `choose`. A writer who hears three
liars and four others has only four denials, so it builds on the edit however many refused it. No threshold is safe.
A version without the edit that seven have acknowledged rules it out in every case; with six it does not.

## Options

| Rule | Result |
|---|---|
| Count to ten | Wrong with three liars |
| Call every refusal an unknown outcome | True, but a full quota is common, and programs need to know |
| Ask for room before writing | A round trip on every save, and the write can still be refused |
| **Save a version without the edit above it** | True. A refusal costs two more round trips, and a save nothing |

With the old rule planted back, 34 of 40 random schedules of `run_out_of_room` apply a refused edit. With the new one,
none of 60. Of their 212 refused appends, 189 were settled and 23 ended as unknown. That happens when the version
that is saved next has to be built on the edit, and the full servers cannot take that.

## What I had missed

- **The settling version is a version.** A synced folder at a full quota would have seen the grid's file change at
  each refusal, and made a conflict copy; `if_version` would have failed on the retry. So it carries its base's time,
  and the id of the last real change, which the synced folder, WebDAV and `if_version` go by. I first showed members that id as
  the version's own. The audit rightly demands that an id means one number.
- **Most attempts in vain are not refusals but stale standing claims.** Counting used to close them. Now the rival's
  saved version does, so a conflict still saves nothing.
- **The first seven answers to the claim are too few.** If they include the three that kept the edit, the writer builds on
  it. After a refusal it therefore waits up to a second for the other three, whose denials make seven.

## What it costs

A device whose clock is more than two minutes behind, and whose standing claim has been overtaken by more than twelve
other write sessions, now gets "outcome unknown" where refusals used to show that its attempt had failed. Its tag would
have been dropped from the header by then, so nothing shows the outcome.

A file's first version has nothing to settle it with. If nobody else has the key, it is refused. Otherwise it is unknown.

## Removals at a full quota

57 of 100 removals of nine bytes were refused. After about 20, the table of extents leaves the header for a chunk of its
own, which is growth. I considered letting any shorter version pass, but a writer chooses the size that it signs, and could
grow a file without bound that way. Rewriting the file plain would send all of it. So a shorter version gets the overdraft
that any version may ask for anyway. That is room for 256 pages, or some 20,000 removals.
