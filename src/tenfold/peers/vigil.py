"""Waiting for a group that cannot save, at little cost to the servers that are left.

In a wide outage, calls pile up for as long as it lasts. If each went on repeating its rounds and polls, they would take
the processor time that the returning servers need. So a device asks only those that are missing, one at a time, and
its calls go on once enough are back or have been replaced.
"""

import asyncio
import math
from functools import partial
from typing import NamedTuple

from tenfold.base.waiting import Signal
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.peers.alarm import Alarm
from tenfold.peers.polls import Known
from tenfold.peers.timing import responsive
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire.group_messages import Poll, Seen
from tenfold.protocol.wire.message import Message

GAP_S = 1.0
LONGEST_S = 8.0
"""A real attempt follows, since any answer here may be a lie."""


class _Outlook(NamedTuple):
    has_seven: bool
    has_poll: bool
    bidders: tuple[bytes, ...]


class Vigil:
    """A device's, for one group. All its calls share it."""

    def __init__(self, known: Known, alarm: Alarm) -> None:
        self._known, self._alarm, self._contacts = known, alarm, known.contacts
        self._signal = Signal()
        self._task: asyncio.Task[bool] | None = None
        self._blocked_since = self._blocked_at = self._heard_since = -math.inf
        self._asked: set[bytes] = set()

    def is_needed(self) -> bool:
        """Whether the group cannot save, but enough holders are left to replace the rest, or the outage seems wide."""
        if not self._task:
            self._heard_since = self._contacts.host.now() - LONGEST_S
        outlook = self._outlook()
        view, present = self._known.view, len(self._present())
        others = [self._contacts.link(key) for key in view.everyone if key not in view.bidders]
        may_end = present >= READ_QUORUM or (present > 0 and len(others) - responsive(others) > 1)
        return may_end and not (outlook.has_seven and outlook.has_poll)

    def keep(self) -> asyncio.Task[bool] | None:
        """For a call that has failed. The task says whether things have changed.

        There is none in an outage's first seconds, in which holders are usually replaced.
        """
        now = self._contacts.host.now()
        if not self.is_needed():
            self._blocked_at = -math.inf
            return None
        if now > self._blocked_at + 2 * LONGEST_S:
            self._blocked_since = now
        self._blocked_at = now
        if not self._task and now >= self._blocked_since + GAP_S:
            self._task = self._contacts.spawn(self._run(self._outlook()))
        return self._task

    async def _run(self, before: _Outlook) -> bool:
        host = self._contacts.host
        ends_at = host.now() + LONGEST_S
        try:
            while host.now() < ends_at:
                if missing := self._missing():
                    self._ask(host.random.choice(missing))
                if (present := self._present()) and (told := self._alarm.sound(present)):
                    told.add_done_callback(lambda _: self._signal.check())
                if await self._signal.until(lambda: self._outlook() != before, GAP_S):
                    return True
            return False
        finally:
            self._task = None

    def _ask(self, key: bytes) -> None:
        self._asked.add(key)
        request = Poll(self._known.group, self._contacts.book.roster.serial, NO_VIEW)
        self._contacts.send(key, request, partial(self._hear, key))

    def _hear(self, key: bytes, reply: Message | None) -> None:
        """If one is back, the others may well be."""
        self._asked.discard(key)
        if type(reply) is Seen:
            self._known.note_vote(key, can_vote=reply.witness or bool(reply.debt))
            if self._task and self._counts(key):
                for other in self._missing():
                    self._ask(other)
        self._signal.check()

    def _answers(self, key: bytes) -> bool:
        """A link that has only just been dialled again is not yet known to be silent."""
        link = self._contacts.link(key)
        return link.answers and link.answered_at > self._heard_since

    def _counts(self, key: bytes) -> bool:
        return self._answers(key) and not (key in self._known.voteless and key in self._known.view.bidders)

    def _present(self) -> list[bytes]:
        return [key for key in self._known.view.servers if self._answers(key)]

    def _missing(self) -> list[bytes]:
        view = self._known.view
        keys = view.bidders if self._outlook().has_poll else view.everyone
        return [key for key in keys if not (self._counts(key) or key in self._asked)]

    def _outlook(self) -> _Outlook:
        view = self._known.view
        voters = sum(map(self._counts, view.bidders))
        has_poll = all(sum(map(self._answers, one.members)) >= quorum.save_size(one) for one in view.councils)
        return _Outlook(voters >= WRITE_QUORUM, has_poll or voters == TOTAL_SHARES, view.bidders)
