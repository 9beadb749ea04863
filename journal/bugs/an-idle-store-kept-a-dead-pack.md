# An idle store kept a dead pack

Once in three runs, two former holders kept about a megabyte each of deleted files' packs. Sixteen simulated grids did not show it. One store, with random deletions and disk delays, did in 3 of 400 seeds.

**Cause.** The cleaner retires a dead pack that is still being filled, and the next tick removes it. If it did so while a tick was waiting for another pack's removal, that tick then found no cleaner at work, and was the last until the next save.

**Fix.** Upkeep goes on for as long as a pack can be removed. None of the 400 seeds leaves one.

**Test:** `tests/store/test_space.py`.
