# Trash that gave way took its history with it

Ransomware that saves `a.locked` and removes `a` rewrites nothing, so no holder refused it. Once both sets of files no longer fitted the quota, the originals gave way in the trash, and that erased their versions.
A test with three files of 220 kB under a quota of 1 MB showed it.

## Options

| Option | Result |
|---|---|
| Nothing that had its name a day ago gives way | Safe and small, but refuses each member who removes an old file to make room. Not built |
| Each such deletion keeps its history | No name is left by which to erase it, and nothing bounds it. Not built |
| Empty the file, and leave it in the trash | `trash restore` and its caps would show an empty file. Not built |
| **Delete it with its history, as far as the allowance goes, and leave its entry** | Chosen |

The trash already coped with an entry whose file was deleted by its cap: it is not listed, not restored, and expires. That entry is the name by which `trash empty`, `--forget` and a final removal of its directory erase the versions.
`restore --at` already made deleted files again from history, after saves by renaming. Holders now count such a deletion as a rewrite, so the same allowance stops both kinds of burst.

A refused deletion gives the entry back, so a session that slept could delete a file that is in use again. The rule for expiring directories prevents that, and a test plays the race. It has no model of its own.

## What failed

- `--forget` passed over a deleted file, since it can take no further save. It now sends the later deletion that erases.
- The test on real servers first backdated the directory's saves too. Times then come from the holders, in whole seconds, and the last file counted as added later.
- At first only files were guarded. Ransomware that moved them out of their directories and removed those lost 8 of 16 files on a real mount: the empty directories gave way, and with their history went the only names of the files. A directory that had names a day ago now stays too.

## Costs, and what is left

- Within a day, a member can swap at most half a quota of old files without `trash empty`. What they swap also counts against that day's rewrites.
- A tree that was removed whole, and a hard link, do not give way for a day. A half-deleted tree could be restored with dangling names, and a deleted one has lost the keys for erasing.
- A file that has given way comes back under new caps.
- The guard lasts a day. After it, the ransomware's own files are guarded, and a restore at a full quota can be refused, or push the originals out of the allowance. The manual says to remove those files first. That is reasoned: one try after two days, with the three files above, restored them all.
