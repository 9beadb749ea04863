# `simplecache::` and `filecache::` gave old content

**Found by** a review of the manual's limits. They did so after a colleague's save, and even after their own `put`, `copy`, `mv`, `touch` or `rm`.

**Cause.** They keep a file by its name, and only an open for writing dropped it.

**Fix.** Every read opens the grid's version first, and uses the local copy only if its label names that version and that very local file. Dropping the copy in each changing call would have left colleagues' saves out.
Merely checking at each open would have been a new bug: a query opens its file several times, and could then mix versions. So the copy is read through the same class as the grid's file, with its checks on queries.

The hooks that dropped copies are gone. They rested on fsspec's insides, so an untested release can now write through these caches too.

At first each copy had one label, written after it. An independent tester of the fix found that threads which fetched one file at once failed each other. Labels are now added, and before the copy takes its place.

**Cost.** Each open takes a round trip, and fails in an outage. A cache's own `compression` is refused.

**Tests.** In `members/test_fsspec_caching.py`: `test_a_cache_never_gives_old_content` and the next two.
