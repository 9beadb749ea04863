"""A header tells each session whether its version is among the ancestors, or admits that it cannot."""

import random

import pytest

from tenfold.format.statements import MAX_EDITORS
from tenfold.protocol.file.editors import ALWAYS_KEPT, RECENT_US, last_by, next_editors, next_mark
from tests.protocol.versions import session, version


@pytest.mark.parametrize(("sessions", "gap_us", "longest"), [(5, 10**9, 4), (40, 10**9, ALWAYS_KEPT), (400, 9, 256)])
def test_the_list_is_bounded_and_never_wrong(sessions, gap_us, longest):
    rng = random.Random(sessions)
    header, last, lengths = version(1), {0: 1}, set()
    for _ in range(700):
        by, sequence = rng.randrange(sessions), header.sequence + rng.randint(1, gap_us)
        editors, forgotten = next_editors(header, session(by), sequence, sequence)
        header, last[by] = version(sequence, by, editors=editors, forgotten=forgotten), sequence
        lengths.add(len(editors))
        for other in rng.sample(range(sessions), 5):
            truth, told = last.get(other, 0), last_by(header, session(other))
            assert told == truth or (told == 0 and truth <= header.forgotten)
            assert told == truth or truth <= sequence - RECENT_US or len(editors) == MAX_EDITORS
    assert max(lengths) == longest


def test_a_version_under_an_old_number_is_remembered_as_long_as_any_other():
    now_us, old = 10**15, version(5, 0)
    mark = next_mark(old, 6, 5, now_us)
    header = version(6, 0, editors=next_editors(old, session(0), 6, mark)[0])
    for by in range(1, 3 * ALWAYS_KEPT):
        editors, forgotten = next_editors(header, session(by), now_us + by, now_us + by)
        header = version(now_us + by, by, editors=editors, forgotten=forgotten)
    assert last_by(header, session(0)) == mark == now_us


def test_marks_rise_whatever_the_clock_does():
    assert next_mark(version(5, 0), 6, 10**15, 0) == 10**15 + 1
    assert next_mark(version(5, 0, editors={session(1): 10**15}), 6, 5, 0) == 10**15 + 1
