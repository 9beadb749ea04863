# A thief of the keeper's key lowered quotas, and borrowed an approval

Two ways to destroy data were left after [approvals](../approvals.md). Each had a failing test.

## A lower quota erased history

History gives way when a member's allowance is short, and the keeper's key alone sets quotas. With a quota of one byte, a
file with four versions kept only the current and the held one. A smaller disk in the roster did the same at the next start.

| Option | Verdict |
|---|---|
| Lowering needs the trustees | A server cannot tell a lowering from the list alone, since an unlisted member has the quota in their pass. Every loan's end would also wait for three people |
| History follows the highest quota since the last approval | A grid can go years without one, so each loan would triple a member's history for good. The approval would also have to name the list |
| History never gets less than the pass allows | It misses quotas that were raised first |
| **Each server remembers what was lowered, for 31 days** | Chosen. No version is kept longer than 30, so a patient thief gains nothing. It needs no new message, and only the server's own clock |

The memory lies in the server's two copies of the roster's file. It has at most 4,096 entries, and further ones share one
that counts for everybody. Dropping the oldest would have let a thief flush it.

The price is that, with trustees, an honest lowering frees history's room only after 31 days. That includes the end of a loan.
A server that is admitted after the lowering knows nothing of it, but the thief can admit only three. Really filling the disks
still makes history give way, and costs the thief as many bytes as are free.

## A new approval let the thief rewrite the past

"Nothing is undone" held only under one approval, because joining two copies of the keeper's folder does undo things, and
needs the trustees for it. So whoever had the key and a signed approval before the servers did could move the serial from
which the servers' own keys count. The keys of the invitations, which the thief can derive, then signed again.

The first design had rejected listing those serials in the approval, since any roster that was signed while the trustees
thought would void it. That is true only of events *after* the request. The approval now has a hash of all events before its
serial, and of the founders. Later events must stay as each machine has seen them, under any approval. This one rule replaced
the separate ones for keys, ends, founders and the number of signatures.

`model/approvals.py` now gives its thief such an approval. It finds no harm, and finds some when the hash is not checked.
