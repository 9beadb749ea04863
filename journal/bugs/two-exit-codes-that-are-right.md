# Not bugs: `revive` exits 5 on full substitutes, and `publish` exits 3 after every server has moved

**Found by** an independent tester of the servers' fixes, as leads.

**A revival that does not fit beside the keys** is refused by the seven substitutes, and stored by the three other holders. Those are enough for repair to complete it once there is room, so "unknown" is the true outcome.
An ordinary edit settles that with one more version of its base, and a revival has no base. The message names the full disks.
`test_a_revival_that_only_the_substitutes_refuse_may_yet_take_effect`, in `tests/simulation/test_carried_shares.py`, shows it taking effect.

**A device that was idle while all ten servers moved** has no address that works, and neither has the roster, so there is nobody to ask. One right address is enough:
after `coop change NAME --address` for one server, `publish` from that device reached all ten real servers, and the device worked again.
