"""When a server complains of a fellow, and when complaints name a server.

One failed proof is worth a complaint, since it stands for many files that were not asked about. Absence and delay are,
if they have lately come again and again, or make up a tenth of the month and at least a day.

A server is named for a fault once more complain of it than can lie. Each figure that is then shown is the fourth worst,
so an honest server has seen at least that much.
"""

import enum
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import median_low

from msgspec.structs import astuple

from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.status_messages import MAX_COMPLAINTS, Complaint, Conduct

DAY_S = 86400
REMEMBERED_DAYS = 30
_UNRELIABLE = (0.5, 3), (0.2, 10)
"""Each is a part of the time, and in how many separate lapses it must have been missed."""
_LEAST_MISSED_S = 30

Conducts = Mapping[bytes, Conduct]
"""By fellow."""


class Fault(enum.StrEnum):
    PROOFS = "proofs"
    ANSWERS = "answers"


def summed(periods: Iterable[Conducts]) -> dict[bytes, Conduct]:
    parts = defaultdict(list)
    for period in periods:
        for key, conduct in period.items():
            parts[key].append(astuple(conduct))
    return {key: Conduct(*map(sum, zip(*rows, strict=True))) for key, rows in parts.items()}


def complaints(lately: Conducts, two_days: Conducts, month: Conducts) -> list[Complaint]:
    """Each has the figures of the shortest period that gives cause for it."""
    unreliable = {key: one for key, one in _missing(month, 0.1).items() if one.away_s + one.late_s >= DAY_S}
    for period in two_days, lately:
        for part, lapses in _UNRELIABLE:
            unreliable |= {key: one for key, one in _missing(period, part).items() if one.lapses >= lapses}
    found = [Complaint(key, Fault.PROOFS, one) for key, one in month.items() if one.failed]
    return [*found, *(Complaint(key, Fault.ANSWERS, one) for key, one in unreliable.items())][:MAX_COMPLAINTS]


def _missing(period: Conducts, part: float) -> Conducts:
    """Those that missed this part of the time. What the typical fellow missed is put down to the judge's own line."""
    typical = median_low([one.missed for one in period.values()] or [0])
    return {
        key: one
        for key, one in period.items()
        if one.missed >= part + 2 * typical and one.away_s + one.late_s >= _LEAST_MISSED_S
    }


def named(told: Mapping[bytes, Iterable[Complaint]], fault: Fault) -> dict[bytes, list[Conduct]]:
    """From each server's complaints: the servers that are named, each with what its accusers saw."""
    seen: dict[bytes, dict[bytes, Conduct]] = defaultdict(dict)
    for accuser, its_complaints in told.items():
        for complaint in its_complaints:
            if complaint.fault == fault and complaint.key != accuser:
                seen[complaint.key][accuser] = complaint.conduct
    return {key: list(by_accuser.values()) for key, by_accuser in seen.items() if len(by_accuser) > LIARS}


def agreed(figures: Iterable[float]) -> float:
    """The highest figure that liars cannot have made up."""
    return sorted(figures)[-LIARS - 1]
