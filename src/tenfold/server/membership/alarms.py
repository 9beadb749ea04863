"""Acting on a device's word that a save is held up. `protocol/membership/roll_call.py` has the rules."""

import asyncio
import math
from collections.abc import Callable, Collection
from contextlib import suppress

from tenfold.base.waiting import abandon
from tenfold.protocol.membership.roll_call import MARGIN_S
from tenfold.protocol.membership.seating import Answers
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire.group_messages import Poll
from tenfold.server.membership import joining
from tenfold.server.membership.census import Census
from tenfold.server.membership.local import Setback
from tenfold.server.membership.seat import Seat

GAP_S = 1.0
"""Between one group's checks, however many alarms come."""
LONGEST_S = 3.5
"""A device waits a little longer for its answer."""
LAST_BID_S = 0.5
"""How long the answer waits for the other stand-ins once one has bid."""
PAUSE_S = 3.0
_RECHECK_S = 0.02


def call_roll(seat: Seat) -> None:
    """For a councillor that hears of an alarm from a holder. It may soon be asked to endorse, or to stand in."""
    request = Poll(seat.group, seat.book.roster.serial, NO_VIEW)
    for key in _note_questions(seat):
        seat.local.send(key, request, lambda _: None)


def _note_questions(seat: Seat) -> list[bytes]:
    local, now = seat.local, seat.local.host.now()
    keys = local.roll_call.due(seat.view.everyone, now)
    for key in keys:
        local.roll_call.note_question(key, 0.0 if key == local.key else local.link(key).round_trip_s, now)
    return keys


class Alarms:
    """A holder's, for one group. `replace` is given a poll and the holders to give up, and invites stand-ins."""

    def __init__(self, seat: Seat, census: Census, replace: Callable[[Answers, Collection[bytes]], object]) -> None:
        self._seat, self._census = seat, census
        self._now = seat.local.host.now
        self._replace = replace
        self._check: asyncio.Task[None] | None = None
        self._rests_until = -math.inf

    async def answer(self) -> None:
        """Returns once stand-ins have bid for the slots that block saves, or there turn out to be none.

        While a wide outage is waited out, the answer comes late, so that the device repeats its saves less often.
        """
        if wait_s := self._wait_s():
            return await asyncio.sleep(min(wait_s, PAUSE_S))
        if not self._check and self._seat.witness and self._now() >= self._rests_until:
            self._check = self._seat.local.spawn(self._run())
        if self._check:
            await asyncio.wait([self._check], timeout=LONGEST_S)

    def _wait_s(self) -> float:
        return self._census.wait_s(self._seat.group.prefix)

    async def _run(self) -> None:
        try:
            with suppress(Setback):
                answers, blockers = await self._find_blockers()
                if blockers and self._replace(answers, blockers):
                    await self._await_bids(blockers)
        finally:
            self._check, self._rests_until = None, self._now() + GAP_S + 2 * self._seat.local.grace_s

    async def _find_blockers(self) -> tuple[Answers, set[bytes]]:
        """The other councillors call the roll only once the alarm looks true, since that costs 400 requests."""
        seat, roll_call, is_spread = self._seat, self._seat.local.roll_call, False
        _note_questions(seat)
        poll = asyncio.ensure_future(joining.look(seat, 1.5 * MARGIN_S))
        census = self._census.begin()
        try:
            if census:
                await asyncio.wait([census])
                if self._wait_s():
                    return {}, set()
            ends_at = self._now() + LONGEST_S
            while (now := self._now()) < ends_at:
                if not is_spread and roll_call.blockers(seat.view, now + 1.5 * MARGIN_S):
                    is_spread, request = True, Poll(seat.group, seat.book.roster.serial, NO_VIEW, is_alarm=True)
                    for key in seat.view.everyone:
                        seat.local.send(key, request, lambda _: None)
                if poll.done() and (poll.exception() or roll_call.is_decided(seat.view, now)):
                    break
                await asyncio.sleep(_RECHECK_S)
            return await poll, seat.blockers()
        finally:
            abandon([poll])

    async def _await_bids(self, blockers: set[bytes]) -> None:
        ends_at = self._now() + LONGEST_S
        while (left := blockers.intersection(self._seat.view.bidders)) and self._now() < ends_at:
            if left != blockers:
                ends_at = min(ends_at, self._now() + LAST_BID_S)
            await asyncio.sleep(_RECHECK_S)
