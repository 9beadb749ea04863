# A kept version was lost with two disks

**Seen.** In a script, repair is slow. Three holders miss an edit of one chunk, three others miss an edit of another, and a whole save names the second as kept. Two disks are then emptied, and that version cannot be read.

**Cause.** A holder may confirm an edit while it lacks the rest of the file. Each chunk still has seven shares, but some lie in older copies. History counted versions and not chunks, and freed those copies as not named.

| Option | Verdict |
|---|---|
| Confirm only with a whole copy, or name only a version that seven have whole | Not built. Both put repair on the path of a save |
| Readers and repair search other holders' older copies | Not built. Those are unlisted, so it takes a new message |
| Hold the older copy, and use it when the whole version can be rebuilt | Fails in `model/lending.py`: holders wait for each other's chunks |
| **Hold it, and move its chunks into the kept version even while others are missing** | Chosen. 30 of 30 random seeds end with ten whole shares, with three holders missing each edit and three disks emptied |

The first draft tried the network again for each chunk. For a large version that is really lost that would be endless, so the second pass now fetches only hashes.

Putting an incomplete copy away had two more faults. It gave up all of a window whose hashes it could not prove, even the chunks that it had. And an older version leant on it for chunks that it lacked.

**A base that was older.** A holder that lacked the saved version took its *oldest* copy as the anchor, although it held later ones. When that copy reached the shelf in its turn, the later version could no longer be read there, and yet counted as whole.
Two of eight random schedules lost a share so (`test_random_pasts.py`). It now takes the newest copy beneath the saved version, and never bases a version on an older one.

**When such a copy goes.** An undecided copy went after an hour, or whenever a save wanted room, which lost a version in the same way. Now it goes:

- once it is ruled out and the later kept versions are here;
- after an hour, if all ten holders answer and none can tell;
- when repair needs its room and the shelf cannot give that;
- when it is erased, its share is handed over, or 30 days have passed.

We first forgot the handing over, which the hour had covered. A former holder would have kept the copy for 30 days, out of reach of any erasure.

One test asserted that a copy goes after an hour with no lists at all. It now asserts 30 days, and a new one asserts the hour with all lists.

Tests: `tests/versions/test_incomplete_versions.py` and `test_thin_versions.py`.
