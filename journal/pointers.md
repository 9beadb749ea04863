# Keeping a cap through a rename

The order of the saves has changed since: see [renaming-once.md](renaming-once.md).

## The problem

Release 0.2.0 kept a file's cap through an editor's save by turning the rename into a copy ([save-by-renaming.md](save-by-renaming.md)).
To know which renames were saves, the mount guessed from endings and ages. `echo old >n; mv n n.bak; echo new >n` left `old`,
a rotated log lost another device's appends, a rename needed quota, and files were sealed under their neighbours' keys.
A rename has to change only names, and yet whoever was given the cap of `note` should see what vim saved.

## Options

Only the last was built. The others' costs follow from the format.

| Option | Why not, or why |
|---|---|
| Copy the content into the old file | The cause of the faults above |
| Every replaced file becomes a pointer to the next | 5.7 kB of quota for each save, for as long as the name lasts, and a chain as long as the history. `git status` saves by renaming |
| Hand out only pointers, made when a cap is asked for | Would also carry a cap past a kept backup. But every shared file pays a round trip on every call, and caps from `create` and from 0.2.0 are not covered |
| Make a pointer only for files whose cap was asked for | Costs nothing for most files, but the device cannot know of caps that came from `File.cap` or from a directory's readers |
| Put the pointer in the deleted header | Free, but a deletion is final, so it could not be moved by the second save |
| The first replaced file is the name's one pointer, and later saves move it | Chosen. Measured: 5,687 bytes after six saves, and the same after seven |

The pointer is in the header and not in the content, so that a writer cannot append to it by mistake, no content can be taken
for one, and following it needs no fetch.

## Who may open what

The entry must let the directory's writers move the pointer, so it has the pointer's secret, masked. Its readers need a cap that
lasts too. The first plan gave them the pointer's read key. That is the key of the replaced file, and with a server's old packs it
opens a private text that was replaced before the name moved to a shared directory. So readers get a hash of it, which only follows the pointer.

## vim

vim never renames over the file. It moves it aside, makes a new one, and removes the old. The same calls are made by someone who archives
`report`, writes a private new `report`, and deletes the archive a month later. Endings and ages may not tell these apart, and handing
the cap on in both cases would share the private file. What differs is that one program does it all, which the kernel reports.
When in doubt the cap ends. A backup that is kept has the old key and the old text, so its cap cannot show anything else.

## Taking caps back

Swapping the name first and deleting the old file afterwards loses whatever is written between the copy and the swap. Deleting first loses the
file if the device dies. So the entry records both files, and one save of the old file decides which has the name.

## What went wrong on the way

- A version that a retry saves without any change dropped the pointer's section, and the cap read as empty. Drafts now inherit it.
- A move whose outcome was unknown freed the replaced file before the pointer had left it. The discarded row now says to wait.
- `unshare` checked that the old file had not moved on before each copy, and so never finished beside a busy appender. It now copies
  inside the save that closes the file, which takes its turn like any other.
- At a full quota a move between directories was still refused, for its register. Hence the overdraft.

## What it costs

`python -m bench.field programs --easy --servers 12`, one run on a busy machine. The figures for 0.2.0 are those that it published.
The hush and the reuse of SQLite's journals went at the same time.

| | 0.2.0 | Now |
|---|---|---|
| One byte of 20 MB, saved by renaming | 1.2 s, 0.5 MB | 31 s, 73 MB |
| vim, a small file | 1.2 s | 1.8 s |
| A SQLite commit | 0.27 s | 0.41 s |
| `git status`; `git commit` | 4.4; 6.7 s | 9.7; 15 s |
| A move between directories, in round trips | 7 | 8 |

## What the old cap shows, as of 0.8.0

| Case | The old file's cap |
|---|---|
| Another file is renamed over it | shows the new file |
| One program renames it aside, gives its name to another file and removes it, as vim does, within 10 s and 10 s for each MB, up to 5 minutes | shows the new file. What another device saves meanwhile becomes a conflict copy |
| It is renamed and stays, as a rotated log or a kept backup does; or it is removed later, or by another program | stays with the old file |
| It has another name from `ln` | stays with the old file. A pointer belongs to the one name that it was made for, and ends with that |
| It is replaced while it is being [unshared](../docs/cli.md#taking-caps-back) | stops working |
| It is replaced by a symlink or a link, by `create(replace=True)`, or by a rename with `keep_cap=False` | follows the file into the trash |

A file that is renamed over another keeps its own cap as well. That outlasts further saves if `tenfold cap` or `GridPath.cap`
gave it out, for up to eight caps of one name, its first among them. Later ones end at the next save.
