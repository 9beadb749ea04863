# An overwrite counted twice until its notice, and the trash was emptied for it

Found by an independent tester of the core.

**How it showed.** At two thirds of a quota, a same-size `put` beside some appends deleted a removed file for good.

**Cause.** Both versions were charged, so servers refused the appends, and the device made room.

**Fix.** Unconfirmed versions are charged only once they pass what honest saves take. For the same reason a replacement needs room only
for what it adds; it had needed room for all that it wrote.

**Tried or weighed in vain.** Charging only the part of a pile beyond that allowance let a greedy member store one version more,
which an existing test caught. A pile that passes it is charged in full.

**Cost.** A greedy member could already pile three versions on each file at a full quota. Those are now uncharged below it too.

**Test.** `tests/simulation/test_exact_quotas.py`: `test_an_overwrite_that_is_under_way_does_not_count_twice`,
`test_a_replacement_needs_room_only_for_what_it_adds`.
