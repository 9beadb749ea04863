"""Telling former holders that a file's earlier versions are erased. No save reaches them, and they ask only rarely."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from tenfold.base.tasks import until_one_ends
from tenfold.base.waiting import together
from tenfold.peers.peers import Peers
from tenfold.peers.timing import LATE_S
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import MAX_FORMER
from tenfold.protocol.wire.history_messages import MendKept
from tenfold.protocol.wire.messages import Done
from tenfold.server.membership import Membership

_MAX_UNTOLD = 8192
_FILES_AT_ONCE = 4


class Erasures:
    def __init__(self, peers: Peers, membership: Membership) -> None:
        self._peers, self._membership = peers, membership
        self._untold = asyncio.Queue[bytes](_MAX_UNTOLD)
        self._finished = defaultdict[Group, set[bytes]](set)
        """Those that have said that they have nothing left to hand over."""
        membership.on_change(lambda group: self._finished[group].clear())

    def note(self, index: bytes) -> None:
        with suppress(asyncio.QueueFull):
            self._untold.put_nowait(index)

    async def run(self) -> None:
        await until_one_ends(*(self._work() for _ in range(_FILES_AT_ONCE)))

    async def _work(self) -> None:
        while True:
            seat = self._membership.seat(index := await self._untold.get())
            running = (key for key in seat.former if key != self._peers.key and not self._membership.is_absent(key))
            await together((self._tell(key, index, self._finished[seat.group]) for key in running), MAX_FORMER)

    async def _tell(self, key: bytes, index: bytes, finished: set[bytes]) -> None:
        if key in finished or key not in self._membership.roster.by_key:
            return
        if isinstance(await self._peers.ask(key, MendKept(index, is_erased=True), LATE_S), Done):
            finished.add(key)
