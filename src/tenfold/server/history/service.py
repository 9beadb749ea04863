"""A server's history: its parts, wired together."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

from tenfold.base.tasks import Supervisor, stop
from tenfold.protocol.wire.history_messages import CompareKept, GetKept, GetKeptHeaders, GetKeptOfFiles, MendKept
from tenfold.protocol.wire.message import Message
from tenfold.server.history import batching
from tenfold.server.history.erasures import Erasures
from tenfold.server.history.giving import Giver
from tenfold.server.history.keeper import Keeper
from tenfold.server.history.mending import Mender
from tenfold.server.history.moving import Moving
from tenfold.server.history.serving import KeptReads
from tenfold.server.history.space import Space
from tenfold.server.membership import Membership
from tenfold.server.repair.scrub import FILE_BYTES, Pay
from tenfold.server.serving.connection import Connection, Connections
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError


class History:
    def __init__(
        self, shares: Shares, membership: Membership, connections: Connections, files_bytes: Callable[[bytes], int]
    ) -> None:
        self.moving = Moving(membership)
        space = Space(shares, lambda: membership.roster, files_bytes, self.moving.kept_bytes)
        self.ceiling = space.ceiling
        self.keeper = Keeper(shares, membership, space, lambda index: self.mender.want(index))
        self.mender: Mender = Mender(shares, membership, self.keeper, space)
        self.reads = KeptReads(shares, membership, self.keeper.holds, self.mender.is_behind_with)
        self.giver = Giver(shares, membership, self.keeper, self.moving, self.mender.want)
        self._erasures = Erasures(shares.peers, membership)
        self.keeper.intake.on_erasure, self.reads.on_damage = self._erasures.note, self.mender.suspect
        self.keeper.intake.on_late = self.mender.note_late
        self._archive = shares.store.archive
        self._tasks: list[asyncio.Task[None]] = []
        shares.store.ask_for_room = self.keeper.ask_for_room
        connections.handlers[GetKept] = self.reads.versions
        connections.handlers[GetKeptOfFiles] = partial(batching.answer, self.reads.versions)
        connections.handlers[GetKeptHeaders] = self.reads.headers
        connections.handlers[CompareKept] = self.mender.compare
        connections.handlers[MendKept] = self._mend
        self.keeper.intake.resume()

    async def _mend(self, peer: Connection, request: MendKept) -> Message:
        return await (self.giver.erase if request.is_erased else self.mender.mend_now)(peer, request)

    def start(self, supervisor: Supervisor) -> None:
        self._tasks = supervisor.start(self.keeper.run(), self.mender.run(), self._erasures.run())
        if self._archive.size:
            self._tasks += supervisor.start(self.ceiling.closed.find_all())

    async def close(self) -> None:
        await stop(self._tasks)
        await self.mender.close()
        await self.ceiling.close()

    async def scrub(self, pay: Pay) -> None:
        size = 0

        async def used_by(index: bytes) -> Mapping[int, int] | None:
            nonlocal size
            await pay(size + FILE_BYTES)
            size, used = await self.mender.scrub(index)
            return used

        if self._archive.size:
            with suppress(DiskFullError):
                await self._archive.recount(used_by)
