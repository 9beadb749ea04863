# Starting new servers unseated the four survivors

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** With six of ten down, three new servers made two thirds of the files unavailable.

**Cause.** The newcomers bid for the survivors' slots. A bid ends the holder's standing at once, and these could never
be published.

**Fix.** A server bids for another's slot only after a poll that heard enough to publish. Without that, the leader
invites only to vacant slots, which covers newcomers of 0.4.0.

**Cost.** On a council of even size, a stand-in waits for one more answer before it bids.

**Test.** `tests/simulation/test_absent_newcomers.py`, and `model/changes.py`, which came first.
