# The fsspec connector refuses archives, and writes past caches

**The problem.** Release 0.5.0 replaced 21 of fsspec's functions for the whole process, private ones among them, and searched the garbage collector for archives.
So it had to refuse fsspec 2027.1 outright, and `pip install s3fs` brought that release without a warning. With the check lifted, nine tests failed: one open file gave two versions, a copy was named after a write cap, and a failed block replaced an archive.
Even on the tested release, a failed save of `zip://...` was only printed, and a finished archive could become a conflict copy.

**The cause.** A file is safe if its `close` is the program's, and knows whether the writer failed. fsspec breaks that in three places.

| Wrapper | What it does | Now |
|---|---|---|
| `ZipFileSystem` | Finishes when it is collected. A finished archive and an abandoned one then look alike | Refused as it takes its file |
| `filecache::`, `simplecache::` | Write a local copy, and send it however that ended, in whatever mode | `open` is handed on, so the file is one of ours |
| Compressors and openers | Do not pass on a `close`, or a failure | Still wrapped, by public names |

**Options.**

| Option | Result |
|---|---|
| Follow 2027.1 with the old patches | Five small fixes, and the next release would break it again, in silence |
| Delete every wrapper | Tried beforehand: 128 of 490 tests failed. A failed write through a cache saves half a file, and a cached append replaces one. That is a weaker promise |
| Save an archive only at its `close` | Tried in 0.5.0. Correct programs have no archive to close, and lost theirs |
| Refuse a cache's write at its `put`, with no wrapper | Not built. It comes after the program's work, and the cache goes on showing the refused content |
| Refuse all writing through caches at `open` | Needs the same wrapper as handing on, and would break programs that follow the 0.5.0 manual |
| **Hand it on** | Chosen. The cache's modes, failures, compressors and appends need no rule of their own. Their tests passed unchanged, but for those of transactions and descriptors |

**What rests on insides.** Dropping a cache's copy after a save needs its private map of names, so such writes are refused on an untested release.
A `cache_type` could be given a way to fetch by name, as 2027.1 did. It only saves time, so on an untested release it is passed over.
The places of a copy are worked out here, since a change in fsspec's helper is what leaked the cap.
An archive is recognised by a frame of its constructor: the first one is already being made when fsspec imports the connector, so no wrapper can see it.
`fsspec.asyn.sync` is still wrapped so that an interrupted `fsspec.generic` call is cancelled. Without that it would land later, as it does with any file system.

**Wrong guesses.** Refusing in `__enter__` seemed enough for `ZipFileSystem(fs.open(...), "w")`. The half-made archive still calls `__exit__` when it is collected, and the new test saw an empty file replace the old one. The refusal now discards the file.

**Found on the way.** `cache_type="parts"` carries bytes that were fetched by name before the file was opened, and so could mix versions on every release. It is passed over.
From 2027.1 on, `cat(recursive=True)` expects the file system to leave directories out.

**Cost.** Archives are written with `zipfile`, and adding a member reads the old archive. Two programs that add at once are no longer merged. A cache has no transactions, and a file written through one has no descriptor.
Each new release of fsspec turns off writing through the two caches until it has been tested.

**Tests.** `test_fsspec_archives.py` replaces those of written archives, expected failures included. `test_fsspec_caching.py` has the refusals of transactions and of untested releases.

## Details that the manual leaves out

`ZipFileSystem` may not write archives because fsspec finishes one during garbage collection, where nobody would hear of a failure.
