# Behind fsspec's caches, mode `x` overwrote, `r+` was not sent, and compressed files were lost

Found by independent testers of the clients and of the connector, with no fault.

| How it showed | Cause | Fix |
|---|---|---|
| `to_csv("simplecache::...", mode="x")` replaced a file. So did `pipe_file(mode="create")` | The mode was applied to the local copy, which was then sent by a plain `put` | The grid is asked at opening, and the copy is sent as a creation |
| An `r+b` write behind `blockcache::` read back and never reached the grid | Once all blocks were cached, the local copy was opened | The grid's own file is opened |
| The same in a transaction of `simplecache::` | A transaction does not collect files whose mode has an `r` | It is refused, as it is without a cache |
| After a failed transaction, `simplecache::` went on showing its file | It does not discard its copies | They are discarded |
| After a refused transaction of `simplecache::`, no later file was sent | The failure left the cache in its transaction | It is ended |
| `open_files(..., compression="gzip")` saved plain bytes | A cache opens such files together, past their compressors | They are opened one by one |
| A transaction of `simplecache::` sent a file that was still open, often empty | It does not check | It is refused, as it is without a cache |
| `cache.open(path, "wb", compression="gzip")` sent nothing, or in a transaction an empty file | The compressor does not close the cache's file | It is wrapped, as for the grid's own files |

A cache now also drops a copy that it has failed to send.

**Two parts of the first fix did harm,** as another tester found, and were undone.

- Mode `x` removed a stale local copy first. That could be another program's open file, which then sent the wrong bytes.
- `filecache::` was made to hold its files until its transaction ended. Its records do not know of such a file, so reading it back fetched the old content over it, and that was saved.

The wrapping of compressors did harm too, as a third tester found: at exit a cached file passed for an append, so half of a compressed text was saved after a crash. Both places now ask one function whether a file replaces.

A fourth found that the program's own exit handler could then send the abandoned part. It is now discarded, with a warning, as without a cache.

**Still open.** `filecache::` sends each file as it is closed, so a transaction that fails later has saved it. That has an expected failure.

**Tests.** Those of modes in `tests/members/test_fsspec_caching.py`, and those from `test_a_caches_transaction_that_fails_leaves_no_trace` on in `test_fsspec_libraries.py`. They failed without the fix, or with the part that was undone.
