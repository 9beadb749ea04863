# Behind fsspec's caches, mode `x` overwrote, `r+` was not sent, and a failed transaction saved

Found by independent testers of the clients and of the connector, with no fault.

| How it showed | Cause | Fix |
|---|---|---|
| `to_csv("simplecache::...", mode="x")` replaced a file. So did `pipe_file(mode="create")` | The mode was applied to the local copy, which was then sent by a plain `put` | The grid is asked at opening, and the copy is sent as a creation |
| An `r+b` write behind `blockcache::` read back and never reached the grid | Once all blocks were cached, the local copy was opened | The grid's own file is opened |
| The same in a transaction of `simplecache::` | A transaction does not collect files whose mode has an `r` | It is refused, as it is without a cache |
| A failed transaction of `filecache::` saved its file, and one of `simplecache::` went on showing it | The first sends each file as it is closed. The second does not discard its copies | The file waits for the transaction, and is discarded |

A cache now also drops a copy that it has failed to send.

**Tests.** The last three in `tests/members/test_fsspec_caching.py`, and `test_a_caches_transaction_that_fails_leaves_no_trace`. Each fails without the fix.
