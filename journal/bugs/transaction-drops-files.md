# A transaction of fsspec dropped files that it had not failed to save

Sixty short programs ran on real processes, plainly and behind each cache, with 0.5.0 and with fsspec 2026.7, 2026.9 and 2027.1, and their results were compared.
The tests only pretend to have another release, by its number, and so could not show the first of these.

| How it showed | Cause | Now |
|---|---|---|
| With 2026.7, after a transaction had failed to save a file, a later `with fs.open(..., "wb")` ended well and saved nothing | That release stays in the transaction | `WholeFiles` ends it, by the public `complete`. Refusing 2026.7 would have stopped plain programs too |
| A transaction inside another saved its own files, dropped the outer one's, and ended in an `AttributeError` | They are one object, and starting it empties its list | The inner one is refused |
| A failed transaction discarded a file that another thread had written and closed | Threads share a file system, and so its transaction | Nothing tells an unrelated thread from a library's worker, such as pyarrow's, whose files do belong to it. So its open is refused, unless the file system has `shared_transaction`. Until 0.7.0 the manual only warned of it |
| A failed transaction of a `DirFileSystem` had saved its file | fsspec does not pass that transaction on | It is refused, as a cache's is |
| A second `start_transaction` dropped the first one's files | It does not go through `start` | It does now |

**Found on the way.** A dropped `blockcache::` file is part of a cycle, so the collector may close it on the connection's own thread. That printed an error, since a blocking call is refused there. The closing is now queued on that thread.

**Tests.** The ends of `tests/members/test_fsspec_saving.py` and `test_fsspec_caching.py`.
