"""Three copies of a device save at once. What a read has shown stays."""

from model import triplets
from model.twins import BASE, answer, choice, repaired
from tenfold.protocol.file import accept, twins
from tests.simulation.planted import edit

SEEDS = range(1000)


def holders(text):
    """The twins that each has got, lowest 0, in order. After a slash, those that it has recorded as losers."""
    for share, (got, _, lost) in enumerate(one.partition("/") for one in text.split()):
        state = triplets.START
        for at in got:
            state = repaired(accept.with_losers(state, versions(lost)) if at == got[-1] else state, triplet(at))
        yield answer(state, share)


def triplet(at):
    return triplets.TRIPLETS[int(at)]


def versions(text):
    return tuple(triplet(at).version for at in text)


def test_no_schedule_drops_one_that_was_shown():
    assert triplets.failure(SEEDS) == ""


def test_the_schedules_find_a_holder_that_backs_a_twin_and_also_denies_it():
    with edit("protocol.file.twins._denials", "not _is_winner_at(version, w)", "True")():
        assert triplets.failure(SEEDS)


def test_a_writer_that_hears_seven_does_not_drop_what_ten_have_shown():
    answers = list(holders("1 1 1 12 12 12 21/02 0 0 2"))
    assert choice(answers, overdue=True, writing=False) == triplet(1)
    assert choice(answers[3:], overdue=True) in (None, triplet(1))


def test_a_twin_that_comes_after_two_were_judged_has_not_won():
    answers = list(holders("012/0 " * 4))
    assert BASE.version < triplet(2).version and not twins.has_won(triplet(2), answers)
