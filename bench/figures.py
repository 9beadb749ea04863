"""Percentiles as the requirements count them: an operation that failed waited for ever."""

import math
from collections.abc import Iterable

FAILED = math.inf


def summary(waits_s: Iterable[float]) -> dict[str, float | None]:
    """A percentile that falls among the failures is None."""
    waits = sorted(waits_s)
    if not waits:
        return {"count": 0}
    figures: dict[str, float | None] = {
        "count": len(waits),
        "confirmed": round(1 - waits.count(FAILED) / len(waits), 6),
    }
    for name, share in ("p50_ms", 0.5), ("p90_ms", 0.9), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1.0):
        wait = waits[math.ceil(share * len(waits)) - 1]
        figures[name] = None if wait == FAILED else round(wait * 1e3, 3)
    return figures
