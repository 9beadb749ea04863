"""Two or three copies of a device save at once, and a rival may sleep after its claim. What a read has shown stays."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from model import triplets
from model.twins import BASE, answer, choice, repaired, signed
from tenfold.protocol.file import accept, reading, recovery, twins
from tenfold.protocol.file.locks import Lock
from tests.simulation.planted import edit

SEEDS = range(400)


def behind_seven_fences(answers, header):
    """The first seven fence it, and lock it if they then may."""
    fenced = [replace(one, fenced=header.id) for one in answers[:7]] + answers[7:]
    locks = (Lock(header.id, triplets.CLAIM.sequence),) * reading.is_fenced_in(header, fenced)
    return [replace(one, locks=locks) for one in fenced[:7]] + fenced[7:]


def holders(text):
    """The twins that each has got, lowest 0, in order. After a slash, those that it has recorded as losers."""
    answers = []
    for share, (got, _, lost) in enumerate(one.partition("/") for one in text.split()):
        state = triplets.START
        for at in got.strip("-"):
            state = repaired(accept.with_losers(state, versions(lost)) if at == got[-1] else state, triplet(at))
        answers.append(answer(state, share))
    return answers


def triplet(at):
    return triplets.TRIPLETS[int(at)]


def versions(text):
    return tuple(triplet(at).version for at in text)


def test_no_schedule_drops_one_that_was_shown_and_ten_always_decide():
    assert triplets.failure(SEEDS) == ""


BUGS = {
    "a verdict needs no fence": ("reading._stays", "one.claimed <= header.sequence", "True"),
    "one that knows neither twin decides": ("twins._firm_denials", "header.version, met", "header.version, witnesses"),
    "a writer gives way to four copies": ("twins._beats", "_firm_denials(high, witnesses)", "4"),
    "a writer gives way at once": ("twins._beats", "(overdue or len(witnesses) == TOTAL_SHARES)", "True"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_the_schedules_find_a_planted_bug(bug):
    function, old, new = BUGS[bug]
    with edit(f"protocol.file.{function}", old, new)():
        assert "dropped" in triplets.failure(range(10 * len(SEEDS)))


def test_a_writer_that_hears_seven_does_not_drop_what_ten_have_shown():
    answers = holders("1 1 1 12 12 12 21/02 0 0 2")
    assert choice(answers, overdue=True, writing=False) == triplet(1)
    assert choice(answers[3:], overdue=True) in (None, triplet(1))


def test_three_liars_that_put_up_no_fence_do_not_hide_the_higher_twin():
    answers = [replace(one, claimed=triplets.CLAIM.sequence) for one in holders("01/0 " * 4 + "1/0 " * 3 + "1 " * 3)]
    assert choice(behind_seven_fences(answers, triplet(1)), overdue=True, writing=False) == triplet(1)


def test_repair_restores_a_late_twin_whose_rival_has_lost_and_was_late_too():
    answers = holders("1/0 " * 4 + "01/0 " * 6)
    for one in answers:
        one.late = [triplet(0).id, triplet(1).id]
    assert recovery.candidates(answers)[0] == triplet(1)


def test_a_twin_that_comes_after_two_were_judged_has_not_won():
    assert not twins.has_won(triplet(2), holders("012/0 " * 4))


@pytest.mark.parametrize("fences", [0, 7])
def test_a_copy_that_hears_seven_does_not_give_up_a_twin_that_the_other_three_have(fences):
    """It may write on the other twin. Behind seven fences that reaches three holders, and nobody builds on it."""
    rivals_base = choice(holders("1 1 0 0 0 - -"), overdue=True, own=[triplet(0).id])
    later = [replace(one, claimed=triplets.CLAIM.sequence) for one in holders("1 1 0 0 0 1 1 1 1 1")]
    for one in later[5:7]:
        one.late = [triplet(1).id]
    if fences:
        first = behind_seven_fences([*later[:2], *later[5:], *later[2:5]], triplet(1))
        later = [*first[:2], *first[7:], *first[2:7]]
    shown = choice(later, overdue=True, writing=False)
    assert (rivals_base, shown) == (triplet(0), triplet(1) if fences else None)
    write = signed(triplets.CLAIM.sequence, 9, parent=rivals_base.id, saved=BASE.version)
    for one in later[2:5]:
        one.copies, one.known = [*one.copies, (write, one.slot)], one.known | {write.version: write}
    for heard in combinations(later, 7) if shown else ():
        assert choice(heard, overdue=True) in (None, shown)


def test_a_copy_gives_up_its_own_twin_too_if_none_has_reached_three():
    base = choice(holders("0 0 1 1 2 2 -"), overdue=True, own=[triplet(2).id])
    assert base and base.id == triplet(2).parent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the three that are away may have saved or shown either")
def test_seven_holders_decide_between_racing_copies_although_three_are_away():
    seven = "01 01 01 01 10 10 10"
    if choice(holders(f"{seven} 10 10 10"), overdue=True) == choice(holders(f"{seven} 01 01 01"), overdue=True):
        pytest.fail("the three make no difference")
    assert choice(holders(seven), overdue=True)
