# Archives that fsspec never closes lost members in three ways

Found by an independent tester of the connectors, after the rule in `bugs/collected-archive-replaces-the-old.md` had been undone.

| How it showed | Cause | Fix |
|---|---|---|
| A loop that added members with `mode="a"`, and kept the opener in a variable, left only the last one. The old members were gone too. | The next archive opened before the last was collected. The file had no index then, so `zipfile` began a new archive. | Opening a file in `r+b` first closes this program's archives that write to the same address. |
| An archive at `zip://...::simplecache::tenfold://...` that was still held at exit was not saved, and the program exited 0. | The exit handler ran only for streams of ours, and the cache uses a local file. | None. Running it for those too was undone: a second tester showed that it sent abandoned archives over later, confirmed saves. [A later fix](archives-that-fsspec-finishes-late.md) saves it. |
| A caught exception in `with fsspec.open("simplecache::zip://...")` replaced the good archive by one with half a member. | The failure was passed only to an archive directly behind the opener. | It is passed through caches. |

**Cost.** A program that holds two archives on one file gets `ValueError` when it writes to the earlier one, or when it opens the later one while a member is open.
Before, each overwrote the other's members.

**Test.** `tests/members/test_fsspec_libraries.py`.
