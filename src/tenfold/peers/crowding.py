"""Which servers have lately said that they are overloaded.

To refuse a request costs a server a good part of serving it, and a write is never refused at all. So while many of a
file's holders are far behind, a device first asks one of them whether it would take new work on that file. They all
admit the same files at the same time, so an operation that is turned away costs one small request in place of ten.
"""

import math
from collections.abc import Callable, Iterable, Sequence

from tenfold.net.link import Link
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.messages import TAKING_TURNS, Refused

REMEMBERED_S = 30.0
LONG_QUEUE_S = 0.6
"""With a shorter queue, servers refuse nothing that has gone to all ten. To ask first would only add a round trip."""
SURGE_TIMEOUTS = 5
"""An operation waits for up to so many more timeouts, where servers say that they are working through a queue."""
_MOVING_S = 1.0
_AWAY_S = 6.0


class Crowding:
    def __init__(self, now: Callable[[], float]) -> None:
        self._moving_at = -math.inf
        """When one that refused something last said that it is serving others."""
        self._now = now
        self._said_at: dict[bytes, float] = {}
        self._uncorrected: set[bytes] = set()

    def __bool__(self) -> bool:
        return bool(self._uncorrected)

    def note(self, key: bytes, *, overloaded: bool) -> None:
        if overloaded:
            self._said_at[key] = self._now()
            self._uncorrected.add(key)
        else:
            self._uncorrected.discard(key)

    def note_refusal(self, refusal: Refused) -> None:
        if refusal.detail == TAKING_TURNS:
            self._moving_at = self._now()

    @property
    def is_moving(self) -> bool:
        return self._now() < self._moving_at + _MOVING_S

    def among(self, keys: Sequence[bytes]) -> list[bytes]:
        """Those whose last reply has said so."""
        self._uncorrected = set(self._said_since(self._uncorrected, self._now()))
        return [key for key in keys if key in self._uncorrected]

    def covers(self, holders: Iterable[Link], since: float | None = None) -> bool:
        """Whether more of these say so than could be lying, and have not gone away.

        Or have said so `since` about some time. Their queues may now be short only because devices hold back.
        """
        if not (self._uncorrected if since is None else self._said_at):
            return False
        keys = [one.server.key for one in holders if not one.down and one.silent_s() < _AWAY_S]
        return len(self.among(keys) if since is None else self._said_since(keys, since)) > LIARS

    def _said_since(self, keys: Iterable[bytes], time_s: float) -> list[bytes]:
        return [key for key in keys if self._said_at.get(key, -math.inf) + REMEMBERED_S > time_s]
