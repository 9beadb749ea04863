# Reads gave a twin that repair had given up

**Found by** an independent tester of the protocol, with three copies of a device that each died in a save.

**How it showed.** With ten servers up and quiet, reads gave the middle twin, and the next save dropped it.

**Cause.** Readers passed over the winner, which seven had got late. They came to the middle twin, and did not count
the holder that had voted against it among its denials.

**Fix.** A reader passes over a version that seven lack, got late or have voted against, once a holder has recorded that it lost. Doing so
before any verdict made reads pass over the twin that was about to win, which `test_siblings.py` caught.

That fix caused a new bug, which the same case showed on a loaded machine in five runs of nine. If one holder had recorded the other outcome, a reader that heard
all ten passed over the winner that readers of seven showed. So the rule now spares a version that four have recorded as the winner. Nine runs of nine then passed.

An independent search of 47,297 made-up states found no older read from that, and no twin of a save that has its notice. Where a 0.4.0 device's notice is lost, three twins
and three liars gave a twin in 13 of 13,988 states, against 10 before. The likely cause is that `is_winner_at` counts a holder that has recorded any loser nearby.

**Cost.** None with ten answers.

**Test.** `test_a_read_does_not_go_on_to_a_twin_that_seven_deny` in `tests/simulation/test_passed_over.py`.
For the second bug, `test_ten_holders_show_the_winning_twin_that_seven_of_them_show` in `tests/protocol/test_reading.py`.
