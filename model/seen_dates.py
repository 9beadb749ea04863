"""The dates of one save that a reader hears. Can they overrule a right signed time, or uphold a wrong one?

The save was at 0. An honest holder saw it, by a clock that may be a little out, or learnt of it an hour late, or is
silent. Up to three others say that they saw it at any date. The search uses the product's own rules.

| Failure | Meaning |
|---|---|
| overruled | The date that counts is so far out that it would overrule a right time |
| upheld | Four honest holders whose clocks agree saw it, and no date counts |
"""

from itertools import combinations_with_replacement, product

from model.search import Result
from tenfold.protocol.file.keeping import CLOCK_SLACK_S, seen_date_s

HOLDERS, LIARS = 10, 3
LATE_S = 3600
SEEN_S = -60, 0, 60
LIES_S = -LATE_S, -360, -301, -90, 0, 90, 301, 360, LATE_S


def _loosely(dates_s):
    ordered = sorted(dates_s)
    fours = zip(ordered, ordered[LIARS:], strict=False)
    return next((low for low, high in fours if high - low <= CLOCK_SLACK_S), None)


MISTAKES = {
    "late dates count": lambda seen, late: seen_date_s(seen + late),
    "any few count": lambda seen, late: seen_date_s(seen * 2),
    "minutes apart agree": lambda seen, late: _loosely(seen),
    "it takes seven": lambda seen, late: seen_date_s(seen) if len(seen) >= HOLDERS - LIARS else None,
}


def exhaust_seen_dates(rule=lambda seen, late: seen_date_s(seen)):
    """`saves` counts the cases in which a date counts."""
    count = dated = 0
    for liars in range(LIARS + 1):
        honest = combinations_with_replacement((*SEEN_S, LATE_S, None), HOLDERS - liars)
        for dates_s, lies_s in product(honest, combinations_with_replacement(LIES_S, liars)):
            seen = [*(one for one in dates_s if one in SEEN_S), *lies_s]
            date_s = rule(seen, [LATE_S] * dates_s.count(LATE_S))
            count, dated = count + 1, dated + (date_s is not None)
            if date_s is None and max(map(dates_s.count, SEEN_S)) > LIARS:
                return Result(count, dated, "upheld", (dates_s, lies_s))
            if abs(date_s or 0) > CLOCK_SLACK_S:
                return Result(count, dated, "overruled", (dates_s, lies_s))
    return Result(count, dated)
