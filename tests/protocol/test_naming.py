"""When absence and delay are worth a complaint."""

import pytest

from tenfold.protocol.audit.attendance import Attendance
from tenfold.protocol.audit.naming import DAY_S, agreed, complaints
from tenfold.protocol.wire.status_messages import Conduct

FELLOWS = [bytes([n]) for n in range(9)]


@pytest.mark.parametrize(
    ("watched_days", "away_days", "others_days", "is_blamed"),
    [(30, 4, 0, True), (30, 2, 0, False), (2, 0.5, 0, False), (30, 6, 4, False), (30, 20, 4, True)],
)
def test_a_month_is_judged_against_the_typical_fellow(watched_days, away_days, others_days, is_blamed):
    month = dict.fromkeys(FELLOWS, Conduct(watched_days * DAY_S, 0, others_days * DAY_S))
    month[FELLOWS[0]] = Conduct(watched_days * DAY_S, int(away_days * DAY_S), 0, 1)
    assert [complaint.key for complaint in complaints({}, {}, month)] == FELLOWS[:is_blamed]


def test_liars_do_not_choose_the_figure_that_is_shown():
    assert agreed([1.0, 0.3, 1.0, 0.2, 1.0]) == 0.3


def test_a_server_that_goes_deaf_blames_neither_the_first_that_it_misses_nor_the_last_that_it_finds():
    attendance = Attendance()
    for now in range(200):
        unheard = {key for at, key in enumerate(FELLOWS) if 60 <= now < 100 + 3 * at}
        for key in set(FELLOWS) - unheard:
            attendance.hear(key, now, is_back=False)
        attendance.tick(FELLOWS, {key for key in unheard if now > 62 + 2 * key[0]}, now)
    seen = attendance.take()
    assert len(seen) == 9 and all(one.watched_s > 100 and not one.missed for one in seen.values())
