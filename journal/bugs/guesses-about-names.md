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

`flock` through a read cap kept no writer out, so `flock -s f cat f` could print half of a change. It now fails with `ENOLCK`. A shared `fcntl` lock has the same gap and is still given, since SQLite cannot read without one.

A directory's `stat` may still be 2 s old. The mount lets the kernel check modes (`default_permissions`), so the kernel asks for the attributes of every directory on every path, by the same request that `stat` sends.
Asking the grid for each would add a round trip for each directory in the path to every `open`. Listings and lookups of names are never taken from memory.

**An attempt** (`journal/patches/directory-stat-asks-the-grid.patch`) lets the kernel keep no attributes of a directory, and asks the grid at each request for them. The expected failure,
`mount/test_two_devices.py::test_stat_of_a_directory_shows_a_change_that_another_device_has_just_made`, then passes. Reading a file four directories deep moved 56 kB instead of 36 kB, as the mean of 30 reads in one run.
It was left out because the mount's other tests were not run with it. By the code, the requests for a path come one after another, and an outage would fail every path at once, also to a file that is open.
Checking modes in the mount, without `default_permissions`, would leave only real calls of `stat` to ask. That was not tried.
