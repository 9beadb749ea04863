# Four servers that had swapped slots in a ring waited for each other

**Found** by the model of hand-overs, and then in the simulator. Each kept its old share of the earlier versions, and so could not take its new one.

**Cause.** A swapper freed its share only if seven holders had theirs in their own slots. With four in a ring there are six.

**Fix.** Holders that have yet to swap count too, with different shares, but only for givers with lower keys. So the highest that frees leaves seven. In the model, counting on each other both ways loses the version.
`model/handing.py` now separates a proof from the freeing, demands that rings of any size end, and has all seven verdicts.

**Test:** `tests/versions/test_handing_over.py::test_four_servers_that_have_swapped_slots_in_a_ring_get_their_own_shares`. Its first form passed without the fix: it held back only the copying, so the first swappers had freed their shares before the ring closed.
