"""The delay that this machine's own line adds to every answer. It counts against no server, so each wait adds it.

Waits are made for round trips of well under a second. A line can take far longer in two ways:

- It is *distant*, as over a satellite or a crowded mobile cell. Then no small answer is prompt.
- It is *choked* by the replies that this machine has asked for. Then many of those arrive piece by piece, and late.

Either takes more servers than could be lying. Servers that are dead, or slow to begin a reply, look like neither.
"""

import math
from collections.abc import Callable

from tenfold.protocol.file.reading import LIARS

SLOW_S = 1.5
MOST_S = 6.5
_UNKNOWN_S = 0.3
"""Less than unanswered datagrams wait before a stream is dialled, whose failure would end their session."""


class Lag:
    def __init__(self, now: Callable[[], float]) -> None:
        self.heard_at = -math.inf
        """When a server last answered."""
        self.distance_s = 0.0
        self.suspects: dict[object, float] = {}
        """When each server first answered slowly, since the last prompt answer of any."""
        self._now = now
        self._trips_s: dict[object, float] = {}
        self._crawling: dict[object, tuple[float, float]] = {}
        """By server, when a late piece last came, and how long after its request."""
        self._choked_s = self._choked_until = 0.0

    @property
    def trip_s(self) -> float:
        if self._choked_s and self._now() > self._choked_until:
            self._choked_s = 0.0
        return self.distance_s if self.distance_s > self._choked_s else self._choked_s

    def most_s(self) -> float:
        """What it may be by now. After a silence of all servers, the machine may be on any line."""
        return MOST_S if self._now() > self.heard_at + _UNKNOWN_S else self.trip_s

    def note_answer(self, server: object, trip_s: float, least_s: float) -> None:
        """A server that has been quicker must be slow again later. After a mere pause, answers come together."""
        self.heard_at = now = self._now()
        if trip_s < SLOW_S:
            self.distance_s, self.suspects, self._trips_s = 0.0, {}, {}
        elif self.suspects.setdefault(server, now) <= now - SLOW_S or least_s >= SLOW_S:
            self._trips_s[server] = trip_s
            if len(self._trips_s) > LIARS:
                self.distance_s = min(*self._trips_s.values(), MOST_S)

    def note_late_piece(self, server: object, age_s: float) -> None:
        now = self._now()
        self._crawling = {one: late for one, late in self._crawling.items() if late[0] > now - MOST_S}
        self._crawling[server] = now, age_s
        if len(self._crawling) > LIARS:
            ages_s = sorted((age_s for _, age_s in self._crawling.values()), reverse=True)
            self._choked_s, self._choked_until = min(max(self.trip_s, ages_s[LIARS]), MOST_S), now + MOST_S
