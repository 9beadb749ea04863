# With `disk` set to just what was in use, no name could be removed

**Found by** an independent tester of the servers' fixes.

**How it showed.** On four servers `disk` was lowered to their use, or up to 0.6 MB more. `rm` exited 5 while `doctor` advised deleting files.

**Cause.** [The earlier fix](lowered-disk-blocks-rm.md) gave small edits room only on a store that started above its limit.

**Fix.** Every store has at least that room at its start.

**Cost.** A store that starts within three eighths of its ballast of the limit may pass it by the difference, until the cleaner has freed what the edits replaced.

**Test.** `tests/store/test_space.py`: `test_a_limit_of_just_what_is_in_use_does_not_stop_small_edits`.
