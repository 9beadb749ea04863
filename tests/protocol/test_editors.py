"""A header tells each writer whether its version is among the ancestors, or admits that it cannot."""

import random

import pytest

from tenfold.format.statements import MAX_EDITORS
from tenfold.protocol.file.editors import ALWAYS_KEPT, RECENT_US, next_editors
from tenfold.protocol.file.twins import tag_of
from tests.protocol.versions import session, version


@pytest.mark.parametrize(
    ("writers", "gap_us", "longest"), [(5, 10**9, 5), (40, 10**9, ALWAYS_KEPT + 1), (400, 9, MAX_EDITORS)]
)
def test_the_list_is_bounded_and_never_wrong(writers, gap_us, longest):
    rng = random.Random(writers)
    header, last, lengths = version(1), {}, set()
    for _ in range(700):
        by, sequence, tag = rng.randrange(writers), header.sequence + rng.randint(1, gap_us), rng.randbytes(8)
        editors, forgotten = next_editors(header, tag, last.get(by, ())[:1], sequence, 0)
        header, last[by] = version(sequence, by, editors=editors, forgotten=forgotten), (tag, sequence)
        lengths.add(len(editors))
        assert tag_of(header) == tag
        for other, mark in last.values():
            assert editors.get(other) == mark or (other not in editors and mark <= header.forgotten)
            assert other in editors or mark <= sequence - RECENT_US or len(last) >= MAX_EDITORS
    assert max(lengths) == longest


def test_a_version_under_an_old_number_is_remembered_as_long_as_any_other():
    now_us = 10**15
    header = version(6, editors=next_editors(version(5), session(0), (), 6, now_us)[0])
    for by in range(1, 3 * ALWAYS_KEPT):
        editors, forgotten = next_editors(header, session(by), (), now_us + by, now_us + by)
        header = version(now_us + by, by, editors=editors, forgotten=forgotten)
    assert header.editors[session(0)] == now_us


def test_marks_rise_whatever_the_clock_does():
    base = version(5, editors={session(1): 10**15})
    for replaced in (), [session(1)]:
        assert next_editors(base, session(2), replaced, 6, 0)[0][session(2)] == 10**15 + 1


def test_a_fast_clock_forgets_a_crowd_only_after_two_minutes_of_its_own():
    now_us, crowd = 10**15, range(3 * ALWAYS_KEPT)
    header = version(5, editors={session(by): now_us + by for by in crowd})
    for second in range(180):
        wall_us = now_us + 10 * RECENT_US + second * 10**6
        editors, forgotten = next_editors(header, b"%8d" % second, [b"%8d" % (second - 1)], 6, wall_us)
        header = version(6 + second, editors=editors, forgotten=forgotten)
        assert (session(0) in editors) == (second * 10**6 < RECENT_US)
    assert len(editors) == ALWAYS_KEPT + 1
