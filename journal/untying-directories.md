# Untying the directory code, without changing what is stored

**The problem.** `client/directory/` has about 14,000 lines. Imports joined 19 of its modules in one circle, and 12 more across directories and history, so no part could be read or changed alone.
`Entry` had over 40 fields, and what a row in doubt counts as was spread over a switch and three helpers.

A rewrite around one simple model was ruled out. Only the holder of a write cap can migrate a directory, and signed earlier versions cannot be migrated at all, so the old reader would stay beside the new one.

| Step | What changed |
|---|---|
| The circle of 19 | Two imports for types had closed it. What a walk finds moved to `trees/items.py`, and `renames/pointers.py` now states what it needs of an edit |
| The circle of 12 | History took a `GridPath`, which calls history. Looking a path up is now `Location`, and `GridPath` adds the changes |
| Keeping it so | `make lint` runs `scripts/check-circles`, which also counts imports for types and inside functions |
| `Intent` | `stored/rules.py` decodes a move, an unsharing, a closing and a making into one record: the deciding file, and what the name leads to before, after, and if it is called off |
| `TrashNotes` | The five fields that an entry has only in a trash are one field of `Entry`, and a restore drops it whole |

## What is left

- A rename over a file is not an `Intent`. What its row counts as depends on a second row, and on which pointer the deciding file has become, so it stays a `Pair` in `renames/renaming.py`.
- Old releases' marks are still finished from five modules. One entry point would have `Rows.get` raise for any half-renamed row, as a move does today. That changes when an edit waits for other files, so it needs the long race tests, and was not tried.
