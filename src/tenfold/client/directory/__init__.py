"""Directories: ordinary files that map names to caps. docs/format.md specifies them.

A call goes from `path.py` (a place on the grid, which `location.py` looks up) through `directory.py` (one directory, by
name) to `table.py` (its file). No modules here import each other in a circle, and `make lint` checks that.
`entry.py` is what a name leads to, `register.py` counts the names of a file, and `aliases.py` is where a
member's paths begin. `databases.py` keeps a database and its logs together, by the mounts' `lease.py`.
Each package does one job for these:

| Package | Job |
|---|---|
| `stored` | The pages and rows in a directory's file, and what each row counts as |
| `adding` | New files |
| `renames`, `moves` | Changing a name within one directory, and between two |
| `links` | Further names for a file |
| `removal`, `trash` | Removing and freeing, and keeping what was removed for 30 days |
| `unshare` | Taking caps back |
| `background` | Finishing what was begun, also by a session that died |
| `trees` | Walking a whole tree |
| `hints` | Where to look first |
| `shortages` | Going on with a full quota or lost disks |
| `legacy` | What earlier releases stored or left half done |
"""
