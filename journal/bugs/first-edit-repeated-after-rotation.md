# An edit numbered 1 was applied again after its log was rotated (K24)

**Found by** the review of 0.6.0's limits, on ten real servers with no fault.

**How it showed.** A till appended `till:1` to `ledger`. One process renamed that to `ledger.1`, and another made a new `ledger`. The till's repeat landed there too.

**Cause.** Only the mover's session knew where the old file had gone, and only for five minutes: see [the first fix](first-edit-in-the-wrong-file.md).

**Fix.** A renamed file's row keeps hashes of its last 16 names. An edit numbered 1 by name lists the directory, and is refused if a file that had its name has counted its program.
It fences those files, so a first attempt that is still on its way is refused instead. The refusal ends when the old file is removed.

A file that has gone to another directory cannot be asked, and leaving its cap behind would leak it. So the edit also signs its row with a hash of name and program, and a move copies the row's signatures
into the header of the directory that it leaves. Both are edits of that directory, so one sees the other.

| Option | Outcome |
|---|---|
| Each first edit binds its name to its file, in the directory | Not built. A file that is removed and made again could never count from 1 |
| The edit fails whenever its row has gone | Built. It refused a first edit of an open file while vim had that set aside, so it now signs the row under its new name |
| The row remembers its names | Chosen. A rename costs no more requests |

An independent tester found three gaps in this fix. A row lost its notes on its way back from the trash, `unshare` lost the directory's, and `ln` and `rm` left none. All three now keep them.

**Cost.** An edit numbered 1 by name reads its whole directory, saves it, and enters its file's line twice. A renamed row grows by 9 bytes, and 6 for each further name.

**Whole directories.** A new directory had no trace of the one whose name it took. So a renamed directory's row keeps its names too, and the edit follows its path through each directory that has had a name on it.
A first attempt that meets the fence is refused unless its path still leads to it. An edit numbered 1 by name now reads every directory on its path, and saves none but its own.
It also fences its namesake in each rotated directory: an independent tester measured 0.8 s with 20 of those on loopback, and 3.3 s with 60. The signatures in their headers count too.

**A directory that is moved into another** left no trace in 0.7.0. That was thought to need the signatures of its whole tree. It does not: the edit knows its path, so it signs the row of every directory on it, each with the rest of the path.
A move already leaves a row's signatures behind. An edit numbered 1 by path now saves each directory above its file once, and is refused if one has moved since the file was opened.

| Option | Outcome |
|---|---|
| Refuse number 1 by path, and demand a cap | Not built. It would delete the signatures and former names, but the manual's own example would fail. Scripts would look the cap up just before each call, and so lose the protection against plain rotation too |
| The root binds each path and program to a file | Not built. In a header that list must forget, which is worse than former names for a plain rename. As rows it would grow for ever |
| Sign every row on the path | Chosen. It adds no format, and scripts need not change |

**A first attempt that came by cap** has no path to sign. So a move now reads the file's header, and notes its counts in the directory that it leaves, under each name that the file has had there. That costs a file's move one round trip, and the directory 20 bytes for each of the last 24 counts.
Noting only that the file had counts would need no format, but would refuse every program's first edit under that name, and not just the repeat.

**By cap, and then the whole directory leaves.** Only the files know of such an edit, and a move cannot read a tree of any size.

| Option | Outcome |
|---|---|
| Every moved directory leaves its name, and number 1 through that name is refused | Not built. It reads nothing, but refuses programs that never touched the old tree, and each move pushes an older note out |
| Leave the tree's read cap behind, for the repeat to look there | Not built. Later sharers of the old parent could read the tree. Under the mover's own key, colleagues could not look |
| Read up to 64 entries, and refuse as in the first option if that is not all | Chosen. A small tree without counts leaves nothing |

A count in a tree is noted by hashing the file's note again with each directory's name, so a file's note keeps its format, and notes that a subdirectory already has are carried up.
A file that could not be read used to leave no note, and a link's counts were passed over. Both are now covered. A directory's move costs two more round trips for each level that is read.

**Left.** If the attempt by cap arrives after the move, the servers see what they would see of two deliberate edits of two files, and both must be applied. A repeat of the same call is safe.
A row keeps its last 64 signatures, and a directory the last 256 that have left it.

**Tests.** `tests/simulation/test_counts_and_renames.py`, under "Rotation by several processes".
