# Limits of servers that stay open

**Found** by a review of the known bugs. Each has an expected failure in `tests/versions/test_limits.py`, unless another file is named. These are arguments; no cure was built.

| Limit | Why it stays |
|---|---|
| Five of a save's seven disks are lost before repair | Two shares have two thirds of the bytes. No code can do more at 3-of-10 with seven acknowledgements |
| Versions at the margin have under ten shares | A holder without room cannot keep its share. The others could only drop theirs too, which saves nothing. From three shares they are now repaired when there is room |
| Clocks on eight holders step forward | A holder cannot tell that from having been switched off for as long |
| A deletion costs 1.6 kB for good | Old versions stay validly signed, so a holder that forgot the deletion would take them again |
| A pack with a bad sector keeps its dead bytes while live records lie in that sector | Removing it would turn a passing error into a loss |
| A former holder erases late | Saves go only to holders. It asks them at each sweep, which is at most an hour after the last |
| A leaver waits for a version that exactly three have and no header names | Nobody may adopt it, and the leaver cannot tell it from one whose naming header is yet to move |
| Four holders have too little `traffic` (`tests/operations/test_traffic.py`) | A server cannot keep its limit and answer everybody. Resting at different hours would help four, and leave ten such holders with no seven at any time |
