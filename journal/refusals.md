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

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Tags

So each attempt draws a random *tag*, and each header lists the tags of its recent ancestors: the newest 12, and up to 256 from the
last two minutes. A tag goes only once one that is 30 s later is that old too, so a fast clock drops none early. The device claims again and looks for its tag there. If it is listed, it saves an empty change to confirm the edit, and returns the version
that carried the edit if others have followed that. If not, it
applies the edit again, and reuses the parts that it had already uploaded. If its entry could have been dropped, it says that
the outcome is unknown.

### Refused edits

Refusals prove nothing, since three liars can keep a version that all ten refused. So a device whose edit is refused claims again and
saves a version with no change, which quotas and full disks admit. If that fails too, the outcome is unknown, and the error names the refusal.
An edit without a base, such as a revival, has no version to repeat. If it fails after it was sent, nothing more is saved, and its outcome is unknown.
Such a version has its base's time. It also names the version that last changed the file, which is `Stat.last_change`. Its own `version` is the first half of its id and the first half of that one's,
so `if_version` accepts any version since the last change, however many edits have failed.

If edits that shared a save are refused, the first is then tried alone, and the rest after it. So only those that do not fit are refused.

An edit's own error, such as a conflict or an exception from its function, is reported only from a base that is known to be saved.
