# Notices on a revoked member's files

A [notice](../notices-follow-the-name.md) is a save, and whoever saves a revoked member's file takes over its cost. Nobody had put the two rules together.
Reading the path of that save did, before any release had notices on files. `tests/simulation/test_notices_and_quotas.py` shows the results:

- `rm -r` of a former colleague's tree charged all of it to the remover.
- If it did not fit, the command never ended. It was waiting for the trash to give way, in the middle of filing an entry there.
- Restoring what a member had removed before being revoked erased the restorer's other trash, two of five files in the test.

| Option | Outcome |
|---|---|
| Take the file over only if it fits, and let no trash give way | The next real save would push out the member's own older trash. A restore that did not fit would leave the whole tree closed |
| Let servers take a save that changes only the header under a revoked owner | It would keep every promise, but changes the rule that ends a revoked member's use of the grid. Not built |
| Post none, lift none, and let an old notice refuse saves | Each restored file would need its own `trash restore` |
| **Such a file gets no notice, and one that it has does not count** | Chosen. The version that takes the file over drops the notice |

The price is that such a file takes saves in a trash, as all files did in 0.7.0. A save there keeps its entry from expiring.
If its owner is reinstated after a restore, the old notice counts again until `tenfold trash restore PATH` lifts it.

## One unavailable file kept a restored tree closed

Notices are lifted from the bottom up, and the first failure ended that. So while one file was unavailable, nothing on a higher level of its tree took saves.
Now only the directories above that file wait for it. Lifting theirs too was rejected: a file that was then moved out of them would stay closed, and no row would say so.
