# The store took read errors for zeros in two more places

**Found** by a reviewer, by searching for plain reads.

| Place | Effect | Now |
|---|---|---|
| Finding the log's start without a catalog | The log passed for empty | The start is refused |
| Filling up a lost mirror of the catalog | The copy had holes and passed for whole, so losing the other lost the catalog | Those blocks are copied again at each checkpoint until they read |
| A plot of graves | None: zeros fail the cells' checksums, and the second reading waits errors out | Unchanged |
| Finding the users of a shelf's pack | None: the cleaner skips some, and the pack stays | Unchanged |

**Tests:** the last two of `tests/store/test_read_errors.py`, and `test_graves_outlast_read_errors`.
