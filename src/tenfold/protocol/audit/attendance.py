"""Which fellows are away or late, second by second, as the heartbeat shows it. This costs no message of its own.

A server cannot tell a fellow's silence from its own deafness by looking at that fellow. So it judges a second only if
its own clock ticked on time, it was hearing from more fellows than can lie, and most fellows were prompt. Deafness
takes a while to show, so the seconds just before it are dropped too. Each fellow then has time to be heard again.
"""

import math
from collections import Counter, deque
from collections.abc import Collection
from typing import NamedTuple

from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.status_messages import Conduct

LATE_S = 0.5
"""Beyond the quickest round trip to that fellow."""
_LATE_FOR_S = 30.0
"""After a late answer a fellow counts as late until it answers a new beat promptly, but no longer than this."""
_HEARD_WITHIN_S = 5.0
_LONGEST_TICK_S = 1.5
_PENDING_TICKS = 10
_EXCUSED_S = 40.0


class _Second(NamedTuple):
    watched: Collection[bytes]
    away: Collection[bytes]
    late: Collection[bytes]
    lapsed: Collection[bytes]


class Attendance:
    def __init__(self) -> None:
        self.replaced: set[bytes] = set()
        """Former fellows that are still silent. The heartbeat no longer asks those."""
        self._pending: deque[_Second] = deque()
        self._totals = [Counter[bytes]() for _ in _Second._fields]
        self._heard_at: dict[bytes, float] = {}
        self._back_at: dict[bytes, float] = {}
        self._late_at: dict[bytes, float] = {}
        self._away: set[bytes] = set()
        self._lapsed: set[bytes] = set()
        self._ticked_at = self._doubted_at = -math.inf

    def hear(self, key: bytes, now: float, *, is_back: bool) -> None:
        """A fellow `is_back` after an absence or a restart."""
        self._heard_at[key] = now
        if is_back:
            self._back_at[key] = now
        self.replaced.discard(key)
        if key in self._away:
            self._lapsed.add(key)

    def time_answer(self, key: bytes, asked_at: float, now: float, least_s: float) -> None:
        """Beats that were on their way together tell of one delay."""
        if asked_at <= max(self._doubted_at, self._late_at.get(key, -math.inf)):
            return
        if now - asked_at > least_s + LATE_S:
            self._late_at[key] = now
            self._lapsed.add(key)
        else:
            self._late_at.pop(key, None)

    def tick(self, fellows: Collection[bytes], absent: set[bytes], now: float) -> None:
        """Call it once a second, after sending that second's beats."""
        late = {key for key, at in self._late_at.items() if now < at + _LATE_FOR_S and key in fellows} - absent
        heard = sum(now < at + _HEARD_WITHIN_S for at in self._heard_at.values())
        was_held_up, self._ticked_at = now > self._ticked_at + _LONGEST_TICK_S, now
        lapsed, self._lapsed = self._lapsed, set()
        if was_held_up or heard <= LIARS or 2 * (len(absent) + len(late)) >= len(fellows):
            self._doubted_at, self._away, self._late_at = now, set(), {}
            self._pending.clear()
            return
        self._away = away = absent | self.replaced
        unheard = {key for key in away if self._heard_at.get(key, -math.inf) <= self._doubted_at}
        if now < self._doubted_at + _EXCUSED_S:
            away -= unheard
        self._pending.append(_Second({*fellows} - unheard | away, away, late - away, lapsed))
        if len(self._pending) > _PENDING_TICKS:
            for total, keys in zip(self._totals, self._pending.popleft(), strict=True):
                total.update(keys)

    def was_steady(self, key: bytes, since: float, until: float) -> bool:
        """Whether a fellow was present, and this server able to tell, for all of that time."""
        unsure_at = max(self._doubted_at, self._back_at.get(key, -math.inf))
        return unsure_at < since and self._heard_at.get(key, -math.inf) > until

    def take(self) -> dict[bytes, Conduct]:
        """What has been judged since the last call."""
        (watched, away, late, lapsed), self._totals = self._totals, [Counter() for _ in self._totals]
        return {key: Conduct(watched[key], away[key], late[key], lapsed[key]) for key in sorted(watched)}
