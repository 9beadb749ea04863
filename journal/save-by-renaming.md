# Saving by renaming

This was the design of 0.2.0. [pointers.md](pointers.md) says why it was removed.

## The problem

Most programs save by writing a new file, syncing it and renaming it over the old one. On a mount that did two kinds of harm.
One changed byte of a 20 MB file sent 75 MB and took 30 s on a 20 Mbit/s line. And the rename deleted the old file, so everyone
who had its cap got "deleted".

Keeping the cap alone is simple: at the rename, save the new content into the old file. But `fsync` comes first, and promises
that the new file is safe on the grid. At that moment nothing says what the file is for.

## How the new file is stored

| Option | Sent for one byte of 20 MB | Work on each server | Verdict |
|---|---|---|---|
| Whole, as before | 75 MB | writes 7.2 MB | The baseline |
| Only in the scratch file until the rename | one chunk | none | Breaks `fsync` |
| As a change to a sibling: a pointer to its version, and the chunks that differ | about 40 kB | none | Not safe. See below |
| In a spare twin that is kept from the last save | one chunk, but 75 MB the first time | none | Doubles the quota of every edited file for good |
| Servers copy from the sibling's holders over the network | one chunk and proofs | 7.2 MB over a volunteer's uplink: 3 to 12 s | Slower than the target by itself |
| Servers copy from their own share of the sibling | 0.48 MB, in 1.2 s | reads and writes 7.2 MB | Chosen |

Only the first and the last were built and measured. The other figures follow from the format.

A change to a sibling is the cheapest, and was the first plan. It fails because the sibling moves on. Servers drop a version once a
newer one is saved, and anyone with the sibling's cap may save one without knowing that something leans on it. Jupyter does just
that: it copies the notebook to `.~name` for safety and then overwrites the notebook, so the backup would break at the moment that
it is needed. To mend that, either every writer has to copy old chunks out first, or servers have to keep, repair and charge for
several versions of a file. Both touch every rule about freshness. And every reader would need to understand pointers.

A copy has none of these problems, because the result is an ordinary file. The server's part is a dozen lines: it reads a run of
its own records and passes them to the code that takes a `Part`, which checks them against the new signed root. The price is that
servers still write the whole share, as they did before. A store that shared extents between files could remove that without any
change to the protocol.

### The same holders

A server can copy locally only if it holds the same share number of both files. So the new key is drawn again and again until its
index falls in the sibling's group, which takes about 1,000 tries on 900 servers. The sibling is not known at `open`, so the empty file
that got the name then is replaced at the first save.

### The key

Chunks are sealed under their file's read key, so the copies are sealed under the sibling's.

| Where readers get that key | Verdict |
|---|---|
| In a longer cap, or wrapped in the header | Whoever is given the copy's cap could read the sibling, and all its later versions, with the help of one server that tells them its index |
| A table of the chunks' own keys | Gives nothing away, but is 160 kB for 20 MB, and 580 kB once coded |
| In the directory entry only | Chosen. Whoever can read that entry can already read the sibling |

So a bare cap cannot read a copy until it has been sealed afresh, which sends it whole. That happens when its cap is asked for, before
its entry leaves the directory, or after a minute. A temporary file is gone by then, and any other costs what it used to, but later.

Resealing changes the root under programs that have the file open, which made their next save fail. It now keeps the header's time,
to the microsecond, and a mount takes that as the sign that the content is the same.

## An inserted byte

Chunks are compared in place. One byte inserted in the middle of 20 MB costs 38 MB and 17 s, against 75 MB and 30 s before. Keeping the cap would have doubled that, since
the shifted half goes first into the new file and then into the old. So if the new file's name shows what it is for, as `book.tmp`
does, its new chunks are sealed under the sibling's key as well, and the servers copy them back at the rename.

That shows the new content to the sibling's readers, if a server helps them. At first any file with a temporary name that resembled a
sibling was treated so, and one chunk of zeros was resemblance enough. A review found that this could give an unrelated file away. Now only
names that no person would choose count, and under any other the shifted part is sent twice.

The design that would fix it, which is not built, has three parts:

1. A chunk holds up to 4,096 bytes and says how many. Each node of the tree also commits to the bytes under it, so an offset is found by
   one descent, and a proof shows it.
2. The tree is balanced by its content instead of by position: a node ends where a leaf's hash has enough leading zeros. Inserting a
   chunk then changes one path, and the servers' check of a change stays a fold of kept subtrees to two roots.
3. A chunk's number leaves its associated data, since the tree already binds its place. To find the old chunks in a rewritten file
   without downloading them, each leaf carries a rolling checksum of its plaintext, encrypted, which the writer slides over the new
   content as rsync does. That is 8 more bytes beside the 25 of the salt that a comparison fetches today.

An insertion would then cost two chunks and a path. But it is a new signed format, the store could no longer find a record by arithmetic,
and short chunks would show servers where edits fell. Cutting chunks by content instead would also show them a fingerprint of the text.

## When a rename is a save

`mv a b` has to end one of two caps. If `a` was made through this mount in the last ten minutes, hardly anyone can have its cap, so `b`
keeps its own. Otherwise `a` does. Names decide only the other case, where the old file is renamed away first and the backup is kept: nothing but
the name tells `mv note note~` from `mv report report-2026`.

## Wrong guesses

- `sed ... > book` sent the whole file, and always had. The shell closes a descriptor before anything is written, and `close` means saved,
  so an empty version came first and left nothing to compare with. The next save now copies from the version that was emptied.
- Once hard links worked, `rsync -b` and `perl -i.bak` made their backups by linking, and the cap went with the backup. Such a link now becomes a copy.
- git took to linking too, which costs eight saves for each object where a rename costs one. Its temporary files are refused a link.
- Programs that had the old file open were at first left on it, with their writes dropped. One that waits for a lock and then compares
  inode numbers would have gone on writing to nothing. The name now has the new file's inode number, as on a local disk.
