# A graft with gaps could take away chunks that the copy went on claiming

**How we knew.** By reading the change that let repair graft a subtree with its gaps. 1,500 random schedules did not show it. A test that forces the order does.

**Cause.** A graft replaces everything under its node. While grafts were whole, a late one could do no harm. Now it is chosen because the copy has nothing there that the source lacks,
and choosing waits for the disk. A job merges and fills at the same time, so a fill can land in that wait. The graft then put the source's gap over the fetched chunk, and the state still listed it as present.
Readers got no wrong bytes, since records are validated on the way out, but the share counted as whole until it was read or scrubbed.

| Option | Verdict |
|---|---|
| Graft only whole subtrees again | The work grows with the number of gaps, which is what overloaded stand-ins |
| Mark the graft's gaps as missing | Truthful, but throws away records that may be among a chunk's last three |
| A lock around merging and filling | Misses the scrubber, which also marks chunks as present |
| **Check the gaps against the state when saving, and fit again if one has been filled** | Chosen. It costs one subtraction of bitmaps |

**Test.** `test_a_graft_with_gaps_does_not_undo_a_fill_that_overtook_it`.
