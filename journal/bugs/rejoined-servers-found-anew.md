# Seven founders that joined again founded an empty grid

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven machines were rebuilt from their invitations while three were off. Files seemed never to have
existed, and a new list of aliases replaced the real one.

**Cause.** A founder's first disk needs nobody to catch up from, and seven of them are a poll.

**Fix.** While no founder of a group has bid, none begins until fewer than three of the ten are silent. Fewer could not
have a recoverable file. Waiting for all ten would let one absent volunteer hold up a new cooperative.

**Cost.** A new group needs eight of its founders once, where seven did. Eight that are rebuilt while the other two are
off still found it anew.

**Test.** `tests/simulation/test_repeated_losses.py`
