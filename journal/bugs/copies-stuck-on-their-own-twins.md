# Four racing copies were each stuck on their own twin

**Found by** `test_copies_that_save_at_once_each_have_their_edits_applied_once`, when [a further sync](power-cut-hid-a-lost-save.md) shifted its schedules. Of 40 seeds, five failed with that sync and four without.

**How it showed.** Three holders were away, and each copy's twin had reached one or two of the seven. No save got through.

**Cause.** A writer gave up the others' twins if under three held them, but not its own. Nor could it spread that one, where holders had higher twins.

**Fix.** The rule covers its own attempt too, of which it knows that nobody was told "saved". If the absent three have it, that is [K28](../attempts-at-the-limits.md#k28), as for the others.

**Left.** Two seeds of 60 still end as unknown, and the holders' states show why. In both, four of the seven had one twin first, and three had others, among them a higher one that all seven know.
If the absent three had the first one too, it was saved. If they had the higher first, ten holders choose that, and a read may have shown it. The seven answer alike in both, so no choice is safe: this is K52.
The expected failure is `test_seven_holders_decide_between_racing_copies_although_three_are_away`.

**Test.** `test_a_copy_gives_up_its_own_twin_too_if_none_has_reached_three` in `tests/protocol/test_three_twins.py`.
