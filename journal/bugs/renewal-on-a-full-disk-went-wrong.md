# Renewing the catalog on a full disk could wedge a server, or drop its only sound mirror (undone)

**Found by** two independent testers of a fix for [edits that use up the ballast](edits-use-up-the-ballast.md). No release had these.

That fix removed the catalog's old mirrors one at a time, to make room for new ones without the dead rows.

| How it showed | Cause |
|---|---|
| After one kill during a renewal, the server later saved and freed nothing, and could not start | Recovery left a hole in the mirror that had been removed, and the next renewal counted on its room |
| With one bad block in the first mirror, a kill during a renewal left a fresh store | The sound second mirror had been removed |
| On a disk with free bytes and no inodes, deleting files freed nothing | Each checkpoint began a renewal, which needs new files |
| Beside a program that kept retrying its writes, the first renewal left the server waiting on one mirror, with no ballast | That program took the removed mirror's room |
| On ext4 that root had filled, the server lost a mirror and could not start | The freed room went to the reserved blocks |

**A failed attempt.** The first three were mended: recovery copied the mirror back, a renewal read both first, and a lack of inodes began none. The last two cannot be, since nothing holds freed room for the store.

**Fix.** The renewal is undone, so a server keeps both mirrors however full its disk is. A renewal beside the old mirrors was not kept either: it would spend ballast, and could lose the room that it frees in the same way.

**Cost.** The older bug was back, until the catalog [used its own blocks again](../rows-on-disk.md).

**Test.** `tests/store/test_shared_disks.py`: `test_rows_change_without_end_in_the_room_that_the_catalog_holds`.
