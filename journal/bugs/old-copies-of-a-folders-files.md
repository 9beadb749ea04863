# Old copies of some of a data folder's files passed for present ones

**How we knew.** One mirror of the catalog, from before the folder was emptied, made two of three real servers take other files' rows for their own.
Old copies of both mirrors left 16 invalid shares that `status` counted as whole. A test that mixes files of two lives and of two times then found the rest.

| Cause | Fix |
|---|---|
| A row was known by its place and its commit's serial, and every catalog counts from 1 | Each `Spot` has the piece's checksum, from the root down. Either mirror is also tried alone |
| The higher serial won, even if it was the other life's | The root whose numbers are the log's wins. Mirrors that are far apart have every row checked |
| Under an old catalog, the log's edits were laid over bases that had gone with the missing frames, and called whole | Replay allows for gaps whenever the store is not whole |
| Such a catalog also brings back frames whose records have been overwritten | Those chunks count as missing |
| Packs, plots and the shelf were numbered from 1, and a start could use a removed file's number again | Each run skips some numbers at random. A plot's cells are also tagged with its checksum |
| An older, shorter pack was noticed only if it was shorter than its live bytes | The catalog has each pack's synced length |
| A file that was renamed over an open one left the store writing to a file without a name | It counts as removed: mirrors are written again from the open ones, and otherwise the store reopens |
| The newest table of earlier versions won, even with none of its packs, and its cards kept repair away | A table must go with the shelf, and a card must lead to something |

**Options.** Comparing the index would catch another file's row, but not an older row of the same file. A random number for each life of the folder would not tell apart two runs from the same backup.
A checksum in the pointer covers both. For packs it would mean reading them at the start, and a header in each a seek for each of 20,000, so they have names that do not recur instead.

**Cost.** A head has 137 bytes instead of 133, and a piece 8 more. Places take nine bytes from the first pack on, as they did from the sixteenth. A checkpoint looks at the sizes of up to 256 packs.

**Left.** A pack whose bytes are replaced under its own name is rot, which readers and the scrubber find.

## Two faults of full disks, fixed with it

- **A store with one mirror did not start** while another program took whatever it freed. It now does without the second until there is room. What there is of that one is removed, since it would miss commits.
- **A disk that filled during the conversion** could be left with no ballast, a half-written catalog, or new manifests and no root. Now the new catalog is committed before the manifests change, from half of the ballast at most, and is removed if that fails.
  While the manifests are old, a start always converts anew, because the old release may have run in between.

**Tests.** `tests/store/test_old_copies.py`, `test_removed_mirrors.py`; `tests/frozen/test_catalog_conversion.py`.
