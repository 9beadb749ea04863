# Admitting a server ended reads from four

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** With six of ten down, a roster that admitted one absent server made every file unavailable.

**Cause.** A witness added the new council to the view before anything showed that it could be published. Every poll
then needed five answers.

**Fix.** `quorum.may_hand_over`: a majority of both councils must have answered a poll. Unless a key is being shut out,
a newcomer must be among them, and the new council must have as many to spare as the old, or three. Endorsers poll and
check the same, against leaders of 0.4.0. The rule about a newcomer was missing from the first model: admitting first
and losing six afterwards still ended reads.

**Cost.** Four more polls for each hand-over to a council that is larger or much changed. At first endorsers always polled, which a test of a renewal's work caught. Four councillors of 0.4.0 can still begin one too early.

**Test.** `tests/simulation/test_absent_newcomers.py`, and `model/changes.py`, which came first.
