# Former holders freed earlier versions that nobody had fetched (K2, K100)

**Found** by independent testers of the store, on real processes, and by reading the code. It showed in five ways, with no disk lost:

| Plot | What 0.6.0 took for proof |
|---|---|
| Eight slots move, and the empty new holders answer first | Seven empty lists |
| Former holders return three at a time | That fewer than four list a version |
| A sound share is off for a minute | Eight failed tries |
| A name is saved by renaming | That the file is deleted |
| The deleted file is in a grave | Nothing: the sweep never saw it |

**Cause.** Freeing was tied to the end of a wait, and history moved only along with the current version.

**Fix.** `protocol/file/handing.py` is the one rule. The giver names its versions, and the slot's holder gives a verdict on each after reading it back and syncing.
Hand-overs go by the shelf's cards and the holds, before and apart from the current version. The giver asks the holders for erasures while it waits.
The count of failures, `Done` for a swap, and the two places that cleared a deleted file's list are gone. A server that has changed slots keeps new versions held until its shelf is free.
A holder of 0.6.0 gives no verdicts, so its list is checked against its digest. `leave`, `server status` and `doctor` name each wait, and a server that has given up on a version shows as `lacks history`.

| Choice | Why |
|---|---|
| Giving way to the owner's allowance on the successor is proof | Some member's allowance is always full, so no `leave` would end otherwise |
| A full disk there is none | The version may fit later |
| Under three shares on all who may have one end the wait, and free nothing | Holders stop cutting at different versions, so such leftovers are common |

Random churn in the simulator then showed a stall: a server had a version under an old share but no mark for that, so it never handed it over, and its own giver waited. Settling now marks such a share.

The outside check with churn failed next: leavers finished up to 48 s after its two minutes. Four groups are now swept at once, with short rests in a chain of changed slots. The rerun took 83 s.

An independent tester of the fix found two more:

| What showed | Fix |
|---|---|
| A held version was listed at its whole file's size, so successors said that it had given way | It is listed with no size |
| Two servers that had left long before kept a leaver waiting with a leftover | Only holders and former holders count as silent, and not retired ones that lost their slots before the giver. The model does not cover that exception |

**Cost.** A successor reads a file's history back once. Four or more servers that have swapped slots in a ring wait until the versions expire, and say so.
So does a leaver with a version that exactly three have and no header names.

**Tests:** `tests/versions/test_handing_over.py`, and `model/handing.py` through `test_rules.py`.
`test_a_version_that_cannot_be_had_holds_up_neither_older_ones_nor_the_keeper` asserted the plain `up`, and now asserts `lacks history`.

**Two leads, tried later** in the simulator with four seeds. A name was saved 30 times by renaming, deletions were buried, all ten servers were retired, and the name's history was erased during the hand-over.
All ten left each time, with empty shelves. In the one seed that we looked into, only the directory's history was left 5 s after the erasure. So neither the half-kept shelves nor the last leaver's stall came back.

On real servers, four names were then saved six times by renaming, and 8,500 deletions were buried on every server. All ten were retired, and two names' histories were erased: in one run during the hand-over, and in another after it.
All ten left within two minutes, with nothing on their shelves. The new shelves had half of the 11.7 MB, and gave every version of the other two names with the old servers stopped.
