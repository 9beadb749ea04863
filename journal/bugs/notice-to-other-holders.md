# Replaced holders stored a save, their successors its notice, and the save was lost

**Found by** a review of [the rule for saves above ten servers](one_liar_two_grids.md), and shown in the simulator.

**How it showed.** A device claimed, and its edit took a minute. Meanwhile six holders were cut off and replaced, and another device saved. The six and one liar
then acknowledged the first device's version. It had just learnt the new view, so its notice went to the new holders, and all ten stored it. The call returned, and the edit was never in the file.

**Cause.** Only the witnesses of the notice were checked to be the present holders. A holder stores any notice, even one below its floor. Under a standing claim
such a notice is late, but nothing asked that of a fresh claim.

**Fix.** Before and after the notice, the device compares the write's witnesses with the newest view that it knows. If fewer than seven have kept their tenures, it claims again,
and finds out whether its edit is in the file. That costs a claim and an empty change for a save during which a slot changes hands, unless an eighth has answered.

**Not taken.** Requiring equal stamps in both rounds would let one holder that keeps bidding stop every save. Requiring every notice to be in time would
cost each contended save a further claim.

**Test.** `tests/simulation/test_two_grids.py`: `test_nor_when_the_notice_of_their_save_goes_to_the_holders_that_replaced_them`. It has not been shown on real processes,
where the view must arrive between the sixth acknowledgement and the seventh.
