# Guesses about names, and what replaced them

| Fault | Cause | Cure |
|---|---|---|
| A removed tree came back after 30 days, if one file was deleted by its cap before the removal, another after it, and a clock was wrong | The fingerprint left out the files that were already deleted. Expiry guessed which those were from the dates of their deletions | A deletion records the file's last size and time. The fingerprint now counts those from the start, so no date is compared |
| A directory's writer could show its readers another child than its writers saw | An entry has the read cap and the masked secret, and writers used only the secret | Writers derive the read cap, and on a mismatch take the readers' one. Refusing the entry was the other option, but nobody could then list the directory or remove the name. It costs about 47 µs of processor for each entry that a writer lists |
| `trash restore` named an internal label in its error, when it lost a race with `trash empty` | The move out of the trash knows the entry by its key there, which begins with the label | The restore takes the label out. The test stops the restore at each step |
| `trash restore --all` put a log beside another database that had been renamed to its database's name | Without history it guessed from the former names of the neighbours, and one that had left the directory left no trace | Beside a renamed database, a log comes back only if history shows that they were together |
| `restore --at` left a new file in place, if it had been moved and its history forgotten | It looked like a copy that 0.6.0's `unshare` had made, which had no mark | Copies are marked since 0.7.0, so the guess is deleted. An unmarked copy now goes to the trash, which the restore says, and only with `--partial` |
| `history --forget`, `trash empty` and `cap` only warned if the tree changed during each of four walks | | They fail. The first two do what they can first, and then say that the outcome is unknown |

## Not done: a name's earliest files

A final removal finds the files that have had a name through the kept versions of its pointer. If the first of those has given way, the earliest files keep their history until it expires.
Recording the first successor in the pointer would pass the test, but that chain breaks at its old end, where versions expire first. The cure is a chain backwards: the entry notes the file that it replaced,
and the save that replaces that entry's file writes the note into its header, masked with the pointer's secret, since a file's own caps must not open its predecessors. It was designed, and not built.

## Locks and `stat` on a mount

`flock` through a read cap kept no writer out, so `flock -s f cat f` could print half of a change. It now fails with `ENOLCK`. A shared `fcntl` lock has the same gap and is still given, since SQLite cannot read without one.

A directory's `stat` may still be 2 s old. The mount lets the kernel check modes (`default_permissions`), so the kernel asks for the attributes of every directory on every path, by the same request that `stat` sends.
Asking the grid for each would add a round trip for each directory in the path to every `open`. Listings and lookups of names are never taken from memory.
