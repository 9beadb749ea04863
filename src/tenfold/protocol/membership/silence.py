"""What a server concludes from the time for which its fellow holders have been silent."""

from collections.abc import Container, Mapping
from typing import NamedTuple

TICK_S = 1.0
BEAT_TICKS = 3
SUSPECT_TICKS = 5
ABSENT_TICKS = 7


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
