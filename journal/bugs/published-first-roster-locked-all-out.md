# A successor's roster that `publish` sent shut every member out

**Found by** an independent tester of the operator's tools.

**How it showed.** `take-over` was cut off after signing, and the roster was sent with `publish`. All members were turned away, and neither a repeated `take-over` nor another succession helped.

**Cause.** The roster names a list of members that only `take-over` brings, and that sent it only to servers which lacked the roster.

**Fix.** `publish` never begins a succession, even with `--force`. Other commands refuse the folder until `take-over` has finished, since an invitation carries the roster too. `take-over` sends the list to every open server, and the roster only once four have confirmed the list, or all if fewer are open.
A grid that is locked out opens when `take-over` is repeated. If that folder is lost, the next successor judges the servers' enrolments once more, by the times of theft in the earlier successions. `doctor` names the missing list.

**Cost.** `Status` has one more field. The successor's folder names its list by its digest, and has a file `taking-over` meanwhile.

**A second tester** found that the first fix wrote keyless servers' invitations before the list had been sent, and that `publish` of 0.6.0 still began a succession. Invitations now come last, and servers take a new term's roster from no ordinary member. Servers of 0.6.0 still do.

**Test.** `tests/keepers/test_cut_off.py`, which also kills the keeper's commands after each step. Writing it showed that `coop found` could not be repeated to write the rest of its invitations; it now can.
