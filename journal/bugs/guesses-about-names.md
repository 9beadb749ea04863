# Guesses about names, and what replaced them

| Fault | Cause | Cure |
|---|---|---|
| A removed tree came back after 30 days, if one file was deleted by its cap before the removal, another after it, and a clock was wrong | The fingerprint left out the files that were already deleted. Expiry guessed which those were from the dates of their deletions | A deletion records the file's last size and time. The fingerprint now counts those from the start, so no date is compared |
| A directory's writer could show its readers another child than its writers saw | An entry has the read cap and the masked secret, and writers used only the secret | Writers derive the read cap, and on a mismatch take the readers' one. Refusing the entry was the other option, but nobody could then list the directory or remove the name. It costs about 47 µs of processor for each entry that a writer lists |
| `trash restore` named an internal label in its error, when it lost a race with `trash empty` | The move out of the trash knows the entry by its key there, which begins with the label | The restore takes the label out. The test stops the restore at each step |
| `trash restore --all` put a log beside another database that had been renamed to its database's name | Without history it guessed from the former names of the neighbours, and one that had left the directory left no trace | Beside a renamed database, a log comes back only if history shows that they were together |
| `restore --at` left a new file in place, if it had been moved and its history forgotten | It looked like a copy that 0.6.0's `unshare` had made, which had no mark | Copies are marked since 0.7.0, so the guess is deleted. An unmarked copy now goes to the trash, which the restore says, and only with `--partial` |
| `history --forget`, `trash empty` and `cap` only warned if the tree changed during each of four walks | | They fail. The first two do what they can first, and then say that the outcome is unknown |

## A name's earliest files

A final removal missed them once the pointer's first versions had given way. [A chain backwards](erasing-misses-thinned-turns.md) now leads to them.

## Locks and `stat` on a mount

`flock` through a read cap kept no writer out, so `flock -s f cat f` could print half of a change. It now fails with `ENOLCK`. For shared `fcntl` locks, see [that bug](locks-that-exclude-nobody.md).

A directory's `stat` could be 2 s old. The mount let the kernel check modes (`default_permissions`), so the kernel asked for the attributes of every directory on every path, by the same request that `stat` sends.

**A first attempt** (`journal/patches/directory-stat-asks-the-grid.patch`) lets the kernel keep no attributes of a directory, and asks the grid at each request for them. The expected failure,
`mount/test_two_devices.py::test_stat_of_a_directory_shows_a_change_that_another_device_has_just_made`, then passes. Reading a file four directories deep moved 56 kB instead of 36 kB, as the mean of 30 reads in one run.
It was left out because the mount's other tests were not run with it. By the code, the requests for a path come one after another, and an outage would fail every path at once, also to a file that is open.

**The fix** checks modes in the mount (`mount/modes.py`), so only real calls of `stat` ask for attributes. Each asks the grid for the directory, its row and its path side by side, which is one round trip, as for a file. An `open` costs what it did.
`mount/test_modes.py` runs 24 commands under each of eight modes and three sets of capabilities, and compares with a local disk. It showed that a capability does not add to the mode's bits: one of the two must allow the whole request.
The kernel still remembers a directory's name for 250 ms, and passes through its parent unasked. So a `chmod` that takes the right to search away waits that long.
