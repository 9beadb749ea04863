# A restart postdated the saves that it replayed

Six or more holders went down within seconds of a save, for 15 minutes. A restore to a time in the outage then gave the version before that save, with no warning.
In random schedules with such outages, 11 of 40 seeds gave an old version silently. In one, 20 s of outage were enough to hide an edit that was not kept.

## The cause

When a version was replaced reaches the disk only with a checkpoint, since the log has no times. A start that replayed the save dated it to that start.
A device believes the holders' median over a signed time that is five minutes earlier, because the writer's clock may be wrong.

| Option | Result |
|---|---|
| Log the time with each save | Exact, but it changes the stored format |
| Take the next version's signed time | A backdated save just before a crash would make the version before it expire |
| Take the log's time of modification | Up to a checkpoint's interval late, which hides edits that are not kept |
| Let only seven holders overrule a signed time | A device may hear only seven, so one liar could uphold a backdated save |
| **Take the signed time, but no earlier than two minutes before the log was last written** | Chosen. It is exact for a true clock. The start then makes a checkpoint at once, or a second crash would lose the date again |

Three holders that were away learn of a save late in any case, and with three liars they are most. No rule can tell that from a wrong clock with one liar for it.
So a restore now says that the servers disagree, if any holder bears out the signed time. A gap also begins at the earliest holder's date, and not at the median. A liar can thereby cause a needless warning, and no more.

## Left

A power cut can set the log's time of modification back to an earlier write. A backdated save in the seconds before it can then age the version that it replaces by as long as that server had logged nothing. That was [fixed later](one-date-for-two-purposes.md).
A crashed server's folder that is copied without its times counts as one that was away.

**Test:** `tests/versions/test_dates_after_outages.py`.
