"""What a server concludes from the time for which others have been silent, and the time that their answers take."""

import math
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from tenfold.protocol.file.quorums import LIARS

TICK_S = 1.0
BEAT_TICKS = 3
SUSPECT_TICKS = 5
ABSENT_TICKS = 7
LATE_S = 0.25
"""A server to which answers come this much later than they can starts only work that saves need."""
PUT_OFF_S = 60.0
"""It puts the rest off for no longer than this, since some servers are always late."""
_MOST_DELAY_S = 10.0
_SAMPLE_S = 10.0
_RECOUNT_S = 0.25


class Silence(NamedTuple):
    ticks: Mapping[bytes, int]
    """Of this server's own timer, so that its being paused or overloaded makes nobody else absent."""
    barred: Container[bytes] = ()

    def quiet_s(self, key: bytes) -> float:
        return self.ticks.get(key, 0) * TICK_S

    def is_absent(self, key: bytes) -> bool:
        return self.ticks.get(key, 0) >= ABSENT_TICKS or key in self.barred

    def is_lively(self, key: bytes) -> bool:
        """A holder that has left several heartbeats unanswered has had its time, though it is not yet absent."""
        return self.ticks.get(key, 0) < SUSPECT_TICKS and key not in self.barred


class Delay:
    """How much later than at best other servers answer just now, because they are overloaded or this one is.

    Every wait after which a server is taken for absent grows by twice this much. Otherwise slowness would start
    replacements, whose work would slow the rest. It is the median over servers, and at most the fourth longest,
    because one beat serves both ends, and a server may have timed hardly any but three liars.
    """

    def __init__(self) -> None:
        self._samples: dict[bytes, tuple[float, float]] = {}
        """Of each server, when its last answer came and how late."""
        self._median_s, self._counted_at = 0.0, -math.inf

    def note(self, key: bytes, late_s: float, now: float) -> None:
        self._samples[key] = now, min(max(0.0, late_s), _MOST_DELAY_S)

    def slow(self, keys: Iterable[bytes], now: float) -> list[bytes]:
        """Those of them that have lately answered so late that they may well miss the next poll."""
        samples = ((key, *self._samples[key]) for key in keys if key in self._samples)
        return [key for key, at, late_s in samples if now < at + _SAMPLE_S and late_s > 2 * LATE_S]

    def usual_s(self, now: float) -> float:
        if now >= self._counted_at + _RECOUNT_S:
            self._samples = {key: sample for key, sample in self._samples.items() if now < sample[0] + _SAMPLE_S}
            delays_s = sorted((late_s for _, late_s in self._samples.values()), reverse=True)
            self._median_s = delays_s[max(len(delays_s) // 2, LIARS)] if len(delays_s) > LIARS else 0.0
            self._counted_at = now
        return self._median_s
