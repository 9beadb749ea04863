# While a group's disks were unmounted, a new list of aliases replaced the real one for good

Found by an independent tester of the operator's tools.

**How it showed.** `alias list` printed nothing, `alias create` succeeded, and with every disk back only the new alias was left.

**Cause.** Witnesses that cannot vouch for an earlier era gave "never made". The list was then made anew, under a number above the
real one's.

**Fix.** That answer is now `UnvouchedError`, a kind of `NotFoundError`. The aliases report it as unavailable, and only `join` and
`revive` begin a list. A register that may be lost no longer means that a name is the only one. An entry's file is not made empty
by another device, and `unshare` does not drop its name.

**Tried or weighed in vain.** Calling every absent key unavailable there would block new trashes, leases and `rm` for good after a
real loss. So a trash that is begun meanwhile still takes the place of the one on the missing disks.

**Cost.** In a group that has lost its disks, a file whose register is missing keeps its space.

**Test.** `tests/simulation/test_revivals.py`: `test_a_list_of_aliases_that_may_be_on_missing_disks_is_not_taken_for_empty`.
