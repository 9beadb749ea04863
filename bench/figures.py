"""Percentiles in which an operation that failed waited for ever."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping

FAILED = math.inf


def rounded_up(wait_s: float) -> float:
    """To two or three digits, at most 2% more, so that a long run's waits can be kept as counts."""
    return wait_s if wait_s == FAILED else round(1.02 ** math.ceil(math.log(max(wait_s, 1e-5), 1.02)), 7)


def summary(waits_s: Iterable[float] | Mapping[float, int]) -> dict[str, float | None]:
    """Takes waits, or a count for each wait. A percentile that falls among the failures is None."""
    counts = Counter(waits_s)
    total = counts.total()
    if not total:
        return {"count": 0}
    waits = sorted(counts)
    up_to = list(itertools.accumulate(counts[wait] for wait in waits))
    figures: dict[str, float | None] = {"count": total, "confirmed": round(1 - counts[FAILED] / total, 6)}
    for name, share in ("p50_ms", 0.5), ("p90_ms", 0.9), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1.0):
        wait = waits[bisect.bisect_left(up_to, share * total)]
        figures[name] = None if wait == FAILED else round(wait * 1e3, 3)
    return figures
