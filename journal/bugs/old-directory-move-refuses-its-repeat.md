# A killed directory move of 0.5.0 refused its repeat

**Found by** an independent tester of upgrades.

**Seen.** `mv a b/a` said that `a` cannot be moved into itself.

**Cause.** The target exists by then, so the command aimed inside it.

**Fix.** A target that is the other end of such a move is taken as the new name.

**Test.** `members/test_legacy_moves.py::test_the_command_takes_a_directorys_move_onto_its_own_other_name_for_a_repeat`.
