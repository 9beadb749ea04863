# Four racing copies were each stuck on their own twin

**Found by** `test_copies_that_save_at_once_each_have_their_edits_applied_once`, when [a further sync](power-cut-hid-a-lost-save.md) shifted its schedules. Of 40 seeds, five failed with that sync and four without.

**How it showed.** Three holders were away, and each copy's twin had reached one or two of the seven. No save got through.

**Cause.** A writer gave up the others' twins if under three held them, but not its own. Nor could it spread that one, where holders had higher twins.

**Fix.** The rule covers its own attempt too, of which it knows that nobody was told "saved". If the absent three have it, that is [K28](../attempts-at-the-limits.md#k28), as for the others.

**Left.** One seed of the 40 still ends as unknown, with and without the sync. There the twins are widely held, and the seven votes seem not to decide them, as in K52.

**Test.** `test_a_copy_gives_up_its_own_twin_too_if_none_has_reached_three` in `tests/protocol/test_three_twins.py`.
