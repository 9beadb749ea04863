"""Telling a holder that a save is held up, so that lost holders are replaced without waiting for heartbeats.

The servers check for themselves (`protocol/membership/roll_call.py`). The holder answers once stand-ins have bid.
"""

import asyncio
import math
from collections.abc import Sequence

from msgspec.structs import replace

from tenfold.peers.polls import POLL_TIMEOUT_S, Known
from tenfold.protocol.membership import succession
from tenfold.protocol.wire.group_messages import Seen

_GAP_S = 1.0
_NEWS_S = 0.1
"""So soon after an alarm has brought new holders, a poll would only bring them again."""


class Alarm:
    """A device's, for one group. All its saves share it."""

    def __init__(self, known: Known) -> None:
        self._known = known
        self._task: asyncio.Task[None] | None = None
        self._ended_at = -math.inf
        self.news_at = -math.inf
        """When one last brought new holders."""

    def sound(self, present: Sequence[bytes]) -> asyncio.Task[None] | None:
        """Tell the first of the holders that are `present`, so that all devices tell the same one."""
        known = self._known
        if not self._task and known.contacts.host.now() >= self._ended_at + _GAP_S:
            council = known.contacts.book.roster.placement.councillors(known.group)
            first = min(present, key=succession.replacers(known.view, known.group.prefix, council).index)
            self._task = known.contacts.spawn(self._tell(first))
        return self._task

    async def brings_news(self) -> bool:
        """Whether one that is under way, or has only just ended, names new holders."""
        if self._task:
            await asyncio.wait([self._task])
        return self._known.contacts.host.now() < self.news_at + _NEWS_S

    async def _tell(self, key: bytes) -> None:
        known, before = self._known, self._known.view.bidders
        try:
            request = replace(known.request(), is_alarm=True)
            seen = await known.contacts.link(key).ask(request, POLL_TIMEOUT_S, patient=True)
            if isinstance(seen, Seen):
                known.take(key, seen)
        finally:
            self._task, self._ended_at = None, known.contacts.host.now()
            if known.view.bidders != before:
                self.news_at = self._ended_at
