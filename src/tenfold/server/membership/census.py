"""Asking many servers at once whether they are there. `protocol/membership/outages.py` has the rules."""

import asyncio
import math
from collections.abc import Callable, Iterable
from functools import partial
from statistics import median_low

from tenfold.peers.canvass import Canvass
from tenfold.protocol.membership import outages
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roll_call import LEAST_S
from tenfold.protocol.membership.silence import SUSPECT_TICKS, TICK_S, Silence
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.message import Message
from tenfold.server.membership.local import Local
from tenfold.server.membership.seat import Seat

_PACE_S = 0.25


class Census:
    def __init__(self, local: Local, held: Callable[[], list[Seat]]) -> None:
        self.outage = outages.Outage()
        self._local, self._held = local, held
        self._task: asyncio.Task[None] | None = None
        self._fresh_until = self._paced_at = -math.inf
        local.budget.follows_outage = lambda: self.outage.has_backlog(local.host.now())

    @property
    def is_worthwhile(self) -> bool:
        return len(self._neighbours()) >= outages.LEAST_NEIGHBOURS

    def _neighbours(self) -> dict[bytes, Group]:
        """The others that look after this server's groups, each with one of those."""
        found = {key: seat.group for seat in self._held() for key in seat.view.everyone}
        local = self._local
        return {key: group for key, group in found.items() if key != local.key and key not in local.book.roster.barred}

    def note_return(self, key: bytes) -> None:
        if self.is_worthwhile:
            self.outage.note_return(key, self._local.host.now())

    def wait_s(self, prefix: int) -> float:
        local, now = self._local, self._local.host.now()
        if self.outage.is_waiting(now) and now >= self._paced_at + _PACE_S:
            self._paced_at = now
            self.outage.note_pace(max(self._usual_s(self._neighbours()), local.grace_s / 2), is_late=local.is_late)
        return self.outage.wait_s(prefix, now)

    def _usual_s(self, keys: Iterable[bytes]) -> float:
        """The median round trip to those of them that have ever answered."""
        return median_low([trip_s for key in keys if (trip_s := self._local.link(key).round_trip_s)] or [0.0])

    def begin(self, lasted_s: float = 0.0) -> asyncio.Task[None] | None:
        """Returns the census that is under way. There is none if the last one is recent."""
        if not self._task and self._local.host.now() >= self._fresh_until and self.is_worthwhile:
            self._task = self._local.spawn(self._take(lasted_s))
        return self._task

    def follow(self, silence: Silence) -> None:
        """For a server that no alarm has reached. It may yet have to lead, when most are back."""
        if outages.may_be_wide(silence):
            self.begin(SUSPECT_TICKS * TICK_S)

    async def _take(self, lasted_s: float) -> None:
        local, groups = self._local, self._neighbours()
        fellows, keys = {key for seat in self._held() for key in seat.holders}, [*groups]
        local.host.random.shuffle(keys)
        keys = sorted(keys, key=lambda key: key not in fellows)[: outages.MOST_ASKED]  # Those have sessions open.
        needed = len(keys) - outages.wide_from(len(keys)) + 1
        canvass, asked_at = Canvass[Message](lambda replies: len(replies) >= needed), local.host.now()
        try:
            for key in canvass.expect(keys):
                local.send(key, Poll(groups[key], local.book.roster.serial, NO_VIEW), partial(canvass.record, key))
            if len(await canvass.result(LEAST_S + 2 * self._usual_s(keys) + local.grace_s)) < needed:
                self.outage.note_wide(local.host.now(), lasted_s + local.host.now() - asked_at)
            is_repeat = local.host.now() < self._fresh_until + outages.FRESH_S[1]
            self._fresh_until = local.host.now() + outages.FRESH_S[is_repeat]
        finally:
            self._task = None
