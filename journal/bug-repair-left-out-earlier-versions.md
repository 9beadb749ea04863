# `repair` said nothing of earlier versions

The audit empties up to four disks, waits until every server is ready and `repair` has succeeded for every file, and goes on to others. Within two minutes that lost earlier versions of two files, but no current one.
Neither signal covered history, which holders repair in the background, one version at a time. On a loaded machine that was one or two versions a second, and the audit's busiest files gain them about as fast.

| Option | Result |
|---|---|
| `repair` fails until the versions are back | Tried. With the same seed nothing was lost, but the repair of a busy file never succeeded in 120 s, though it had ten shares |
| **It starts their repair, waits 5 s, and otherwise warns** | Chosen. The audit demands a file's versions unless it harmed another disk after that warning |

**Left.** The repair itself is as slow as before, and a server counts as ready without its earlier versions. Fetching several at once would be the next step.

**Test:** `tests/versions/test_mending.py`.
