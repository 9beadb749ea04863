# Giving a file history ended `follow`, and silenced `tail -f` on a mount

**Found by** outside scripts on an upgraded grid, with no fault.

**How it showed.** After `history --on` and an append, `get --follow --offset N` failed with "the file was changed before its end". `tail -f` on a mount printed nothing more, and no error.

**Cause.** Both tell an append from a rewrite by the hashes and places of the old chunks. History seals every chunk again, so all hashes change, and a file with insertions gets new places.

**Fix.** A file gets history once, so two headers show whether its chunks can be compared, whichever versions were skipped between them. If they cannot, both compare bytes: `follow` those that it has read, and the mount all of the old version.
A version that only repeats its base needs no comparison.

| Option | Outcome |
|---|---|
| Do not mark the new seal as a whole save | Not built. It would not help the mount, a file with insertions, or a whole save that brings history and only adds to the file. Devices of 0.7.0 would go on marking it |
| Compare bytes where only the newer header has history | Chosen. It needs nothing of the writer |

**Cost.** A mount that skips the repeating version reads both versions once. `follow` cannot notice a change in the part that it never read, if that comes along with history. It never promised to.

**Tests.** `tests/versions/test_history_and_readers.py`.
