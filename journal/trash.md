# A trash that 0.3.0 can live beside

## The problem

A removal freed the file at once, and a synced folder carried it to every device. The trash had to serve colleagues in one
directory, give way to the quota, and survive devices of 0.3.0, which refuse to list a directory that has a row in an unknown state.

## Options

| Where removed names are kept | For | Against |
|---|---|---|
| Held rows in the directory itself, for 30 days | One save, and nothing new can leak | `tidy` of 0.3.0 takes a long hold for a wrong clock, and frees it. Readers of the directory see the removed names. Every listing grows with a month of removals |
| One trash for each member | Expiry and the quota are one listing | Ann cannot restore what Bob removed, nor reach it when it is her quota that is full. `unshare` cannot find it |
| A visible `.trash` at the top | No new format | A directory does not know its top. Read caps and 0.3.0's synced folders would get it all |
| A second file beside each directory, and a list of those for each member (**chosen**) | 0.3.0 and read caps never meet it. It moves with its directory | Two files must stay in step. A directory that has had a removal costs 6 to 10 kB more. `usage` walks the trees |

The first three were ruled out by reading 0.3.0's code, and were not built. The list is there because 0.3.0 can delete a directory without
knowing of its trash, and so that expiry needs no walk.

## Decisions inside it

- **`rmdir` still deletes the directory.** Moving an empty directory to the trash would let a racing `touch` succeed into it. So only its
  trash is kept, as an entry of the one above. That also makes a tree that `rm -r` took apart on a mount restorable by path.
- **Restoring is an ordinary move,** which already survives being cut off. Its first form removed the trash's entry when it found the name in place.
  Two racing restores then lost the tree: the other move saw its source gone, and undid itself. The stamp is now cleared first.
- **`unshare` moves no entry between trashes.** Every order of two saves left a moment with one file in both, where the one would expire after
  the other was restored. The copy gets a row that leads to the old trash instead, in the save that makes the copy.
- **Replacing is a save.** A file that another is renamed over becomes a pointer, so keeping its content would need a copy at each of an editor's saves.
- **"Moments" is known only to the process that made the name.** Entries and headers have no time of birth, and the time of the last save would
  throw away an old file that was just edited.
- **Only a hard link's last name is kept.** git and mail programs link and unlink every file, and a name in the trash would keep their counts at two.
  At first any other token in the register counted, and one that a killed move had left made a removal final. Moves now have tokens of their own kind.

## Making room

The first form repeated a refused edit unless a later one had been saved. With 50 appends of 30 kB in flight that failed in each of three runs: the next append
needed one chunk less, and fitted. Later edits now wait behind the refused one. Saves that are refused together share one search of the trash (`40e3e93`), which was not timed by itself.

## Cost

Ten local servers, on a 32-core machine that was busy with other work. 200 files of 100 bytes in 20 directories; medians of three, in turn.

| | 0.3.0 | With the trash |
|---|---|---|
| `tenfold rm`, the first in a directory | 0.25 s | 0.30 s |
| `tenfold rm`, later ones | 0.26 s | 0.28 s |
| `tenfold rm -r` | 1.62 s | 0.28 s |
| `rm -r` on a mount | 2.94 s | 2.74 s |
| Restoring what that removed | | 6.3 s |

In the simulator, `remove()` returns after one round trip, where it took two. The command waits until the name is in the trash and its row is dropped.

## What a trial found

- **Tokens of their own kind were not enough.** A killed `ln`, or a killed move of a file that had once been linked, still made the next removal final. Keeping every
  hard link's name in the trash would be simplest, but such a name blocks `unshare` and keeps a cap from following an editor's save. So the register now lists which
  names are known to exist, and any doubt means the trash. That costs `ln` one more save. The test cuts both commands off at every step: four of its six cases failed before.
- **A clock that was 90 days ahead emptied the trash, and one that was behind made its removals expire at once.** Servers now tell their time in `Usage`.
  The label could not be corrected instead, since every session that files a row must come to the same name, and asking first would add a round to `remove()`.
- **A save was still refused with room in the trash, in about 1 run of 50.** A smaller edit followed the version that settles a refused one, fitted, and so barred its repeat. Nothing follows such a version now.
