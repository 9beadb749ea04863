# A file that was moved to a left-out directory, renamed and saved was trashed for everyone (K23)

**Found by:** a review of the known limits.

**How it showed:** All three between two passes. Its test asserted the wrong result.

**Cause:** It was known there only by its name and size.

**Fix:** Those guesses are gone. Any file there that is born later may be it, so the deletion waits for `--release`. A running folder asks only if the system has told of a rename.

**Cost:** A file that is deleted while `sync` is stopped needs that answer if a left-out directory has gained a file meanwhile. Three cases of an older test asserted that it does not, and were changed. So does a deleted directory. That was at first exempt, to spare a question for each file. Now one release of the directory answers for all.

**Test:** `tests/sync/test_limits.py`, the three on moves.
