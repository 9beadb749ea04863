"""Sparing a council the polls that cannot succeed.

In a wide outage half of all councils are too few for a poll, and every call would ask those that are left again. So
after one has fallen short, only the others are asked, for all calls together, until enough have answered.

Nothing here counts toward a poll. It only says whether to begin one.
"""

import asyncio
from collections.abc import Callable

from tenfold.peers.polls import POLL_TIMEOUT_S, Answers, Known
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire.group_messages import Poll, Seen

REMEMBERED_S = 16.0

Enough = Callable[[Answers], bool]


class Shortfall:
    def __init__(self, known: Known, answers: Answers) -> None:
        self._known, self._contacts, self._heard = known, known.contacts, dict(answers)
        self._view, self._roster = known.view, known.contacts.book.roster
        self._ends_at = self._contacts.host.now() + REMEMBERED_S
        self._asking: asyncio.Task[None] | None = None

    def stands(self, enough: Enough) -> bool:
        is_same = self._known.view is self._view and self._contacts.book.roster is self._roster
        return is_same and self._contacts.host.now() < self._ends_at and not enough(self._heard)

    def ask_missing(self, enough: Enough) -> asyncio.Task[None]:
        if not self._asking or self._asking.done():
            self._asking = self._contacts.spawn(self._ask_missing(enough))
        return self._asking

    async def _ask_missing(self, enough: Enough) -> None:
        contacts, group, heard = self._contacts, self._known.group, self._heard
        everyone = *self._view.everyone, *self._roster.placement.councillors(group)
        missing = [key for key in everyone if not (key in heard and heard[key].informed)]
        request, timeout_s = Poll(group, self._roster.serial, NO_VIEW), POLL_TIMEOUT_S + 2 * contacts.host.lag.trip_s
        heard |= await contacts.ask_all(missing, request, Seen, timeout_s, lambda more: enough(heard | more))
