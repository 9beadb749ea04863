# `status` counted ten shares where `check` counted eight

**Found by** an independent tester of the protocol, on real processes.

**How it showed.** Two servers had missed a save and held only a later, unfinished version. `check` said eight, and `status` ten.

**Cause.** A server counted itself current if it held anything at or above the saved version.

**Fix.** It counts only the saved version, or one that it has found to stay. The tester proposed that the two take the older version. That breaks the brief's one rule, and is not
needed: their two shares exist as spare copies on other holders.

**Cost.** A server that has only an unconfirmed version counts as behind for some seconds.

**Test.** `test_two_that_have_only_a_lost_later_version_do_not_count_as_having_the_file` in `tests/simulation/test_staying.py`.

## Why the brief's second promise cannot be kept to the letter

- **A fixed tie-break would lose a confirmed save.** Seven acknowledge one copy's version, and three take the other copy's, which the tie-break prefers. If every
  server picked that, the saved one would be gone, against the third promise. `test_a_planted_bug_drops_an_edit[the-higher-twin-wins]` shows it. Refusing to acknowledge
  what might lose a tie is no way out, since any version might. So the tie-break applies only between twins of which neither is shown to be saved.
- **Never lowering a number would undo a deletion.** Three holders miss a deletion that returns, and take content that an old write cap signs above it. If they kept that, repair would
  spread it, and the file would be back. They drop it on the deletion's signed proof, and on nothing else. The planted bug `revive-deleted` shows it.
