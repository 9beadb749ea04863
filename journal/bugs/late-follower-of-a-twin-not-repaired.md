# Repair left the follower of a winning twin on four holders

**Found by** the simulator, with seed 52003417 at `322618a`.

**How it showed.** Two twins, and a version that followed the winner, had all reached seven holders late. Reads gave the saved version. The follower stayed at four shares, and six repair jobs failed for ever.

**Cause.** A twin that readers pass over gave way to the lower one, even if that had lost and was passed over too. Nothing recorded the follower as a loser, so holders went on wanting it.

**Fix.** Between two twins that readers both pass over, the holders' verdict stands.

**Cost.** None.

**Test.** `test_repair_restores_a_late_twin_whose_rival_has_lost_and_was_late_too` in `tests/protocol/test_three_twins.py`.
