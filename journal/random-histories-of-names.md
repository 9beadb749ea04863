# Random histories of every command that changes names

**The problem.** Moves, renames over a file, unsharing and the trash were redesigned at once. Each had a model and races of its own, mostly of two commands from a clean
start. Nothing ran one on what another had left half done.

| Option | Verdict |
|---|---|
| Replay each order of the racing commands, and demand that one matches | Not built. A path is resolved step by step, so right outcomes match no order, and a fault that needs no race matches itself |
| A second implementation as a model | Not built. It would repeat the trash's rules, and their mistakes |
| Unique lines, and rules about where each file *may* have been | Chosen. It is lenient where commands meet, and exact where they do not |

`tests/names/` runs one history on simulated servers in about 5 s, or in memory in about 0.15 s. Both use the simulator's processes, so a kill runs no `finally` clause.

**What mattered.**

- The first 1,000 histories found nothing of weight. Drawing each history's own weights, starting from a tree with hard links and a trash, and starting a rival just as the first command stops were added together with the endings below, so their gains are not known apart.
- Endings: an undisturbed `unshare`, restore, expiry or `tidy` must succeed on whatever is left. Two faults showed only so.
- The survey's device cannot save. An ordinary one finishes what it sees, and the next round would start clean.

**What it found.** Four of five faults concerned hard links: a restore that raced a rename, `bugs/ended-hard-link-still-counted.md`, and the two in `bugs/killed-restore-of-a-hard-link.md`.
The fifth is `bugs/save-during-expiry.md`. All came from the histories in memory.

**What it leaves out.** Aliases, symlinks, a second member, `once` counts and faults of servers. On simulated servers the quota is never full.
