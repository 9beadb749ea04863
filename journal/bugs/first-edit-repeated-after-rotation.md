# An edit numbered 1 was applied again after its log was rotated (K24)

**Found by** the review of 0.6.0's limits, on ten real servers with no fault.

**How it showed.** A till appended `till:1` to `ledger`. One process renamed that to `ledger.1`, and another made a new `ledger`. The till's repeat landed there too.

**Cause.** Only the mover's session knew where the old file had gone, and only for five minutes: see [the first fix](first-edit-in-the-wrong-file.md).

**Fix.** A renamed file's row keeps hashes of its last 16 names. An edit numbered 1 by name lists the directory, and is refused if a file that had its name has counted its program.
It fences those files, so a first attempt that is still on its way is refused instead. The refusal ends when the old file is removed.

| Option | Outcome |
|---|---|
| Each first edit binds its name to its file, in the directory | Not built. It costs a save of the directory, and a file that is removed and made again could never count from 1 |
| The row remembers its names | Chosen. A rename costs no more requests |

**Cost.** An edit numbered 1 by name reads its whole directory, and enters its file's line twice. A renamed row grows by 9 bytes, and 6 for each further name.

**Tests.** `tests/simulation/test_counts_and_renames.py`, under "Rotation by several processes".
