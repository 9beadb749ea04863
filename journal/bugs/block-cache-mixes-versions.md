# A file that was read through one of fsspec's block caches had wrong bytes

Found by independent testers of the clients and of the connector, with no fault.

**How it showed.** One open file behind `blockcache::` gave 5 MB of the old version and then 7 MB of a colleague's new one. With `cache_type="adaptive"`, even an unchanged file read wrongly.

**Causes.** `blockcache::` fetches blocks by the file's name, past the version that was opened. It also keeps them in one sparse copy for each name, so blocks of an earlier version reached a later open, even with `check_files=True`.
The adaptive cache fetches from several threads, and a fetch was a seek and then a read.

**Fix.** In front of the grid, `blockcache::` opens the file with a cache of blocks in memory that belongs to that one open. A fetch holds a lock.

**The option that lost** was to drop the sparse copy when the version differs. Open files and other processes share it, and fsspec merges their lists of blocks.

**A first fix did harm,** as another tester found. It passed over the cache's `compression`, which had raised, and fetched a whole block for each `cat_file` of a range. The first raises again, and the second goes past the cache.

**Cost.** `blockcache::` no longer keeps blocks from one open to the next. `filecache::` does, for whole files.

**Tests.** `tests/members/test_fsspec_caching.py`. Those of versions and threads fail without the fix.
