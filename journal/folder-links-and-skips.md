# Shared directories inside a folder, and directories left off a device

**The problem.** Used as a newcomer from Dropbox would use it, 0.5.0 needed a process and a folder for each directory that a colleague had shared. It also had no way to take part of a tree on a small disk:
`/photos/` in the laptop's `.tenfoldignore` is synced, and so stopped the desktop from sending photos too.

## Links

Links had not been entered because `rm -r` of one would have deleted the colleague's files. Entering them took four rules, all in the planner but the second.

| Danger | Rule |
|---|---|
| The link, or a directory above it, is removed | The link goes first and alone, whatever has changed under it. The first idea was to let the step for whole trees do it. But one edit by the colleague turns that into a step for each file |
| A slow `rm -r` has been followed in part | What went to the trash since the last pause of 30 s is put back before the link goes. Holding all deletions in links for longer would only move the limit |
| A move carries a key, and so all that its holders later save | A move across a link is a copy and a removal. That costs an upload |
| A private directory has the link's name | It is in doubt, as in [this entry](bugs/new-directory-inherits-sharing.md) |

A second way to one directory is not entered, since moves are recognised by identity, and two paths with one identity would hide them.

## Skipping

| Option | Verdict |
|---|---|
| A private line in the list of what is left out | Frees no disk, and loses track at a rename, which then fetches everything |
| Show the directory to the planner as deleted on the grid | An edited file would be sent as new, into a directory that is "not there". An unsent edit could never leave |
| Two phases, told apart by whether the record has the directory (**chosen**) | While it does, changes are sent and then files are evicted, each after asking the grid for its version. Afterwards it is left out on both sides. No further state is kept, so a kill is no special case |

What is missing from a skipped directory is forgotten before any other rule runs, so deleting it by hand and then skipping it deletes nothing. A file is forgotten before it is evicted, too. At first it was only marked, and one of 4,000 histories in the
planner's model died in between, made a new file of that name, and saved it over the grid's.

## Pause, limit and time left

A pause simply ends the engine, which may be killed at any moment anyway. The limit reuses the volunteers' cap in the transport. That never holds small messages back, and a small file's save is nothing else, so such steps are
spaced by an estimate of their bytes. A directory has no sizes, and asking for each would cost as much as fetching a small file, so files that are still to be fetched count as the mean so far.

**Tests:** `tests/sync/test_links.py`, `test_skipping.py`, `test_pace.py`.
