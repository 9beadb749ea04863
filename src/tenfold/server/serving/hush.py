"""Promises to acknowledge nobody else's save of a file for a moment, so that a reader need not keep asking.

A promise only ever delays an acknowledgement, by MAX_HUSH_MS at most. A reader gets none while another connection has
written in the last minute, so saves to a file that is being shared are not delayed. `client/read/hush.py` has the use.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import NO_ID, Header
from tenfold.protocol.wire.messages import MAX_HUSH_MS, Commit, Hush, Hushed, Message, Stored, Write
from tenfold.server.serving.connection import Connection, Handler
from tenfold.server.serving.reads import StandingOf
from tenfold.server.serving.shares import Shares

MAX_FILES = 65_536
MAX_READERS = 16
SHARED_S = 60.0
_LONGEST_S = MAX_HUSH_MS / 1000


@dataclass(slots=True)
class _Writers:
    """Connections are kept by their ids. One that is used again can at worst get a promise that was not due."""

    last: int
    last_at: float
    other_at: float
    """When a connection other than the last one wrote."""
    made_here: bool = False
    """This witness has seen the file made, so no earlier one has promised anything about it."""


@dataclass(slots=True)
class _Promises:
    made_at: float
    until: dict[Connection, float] = field(default_factory=dict)


class Hushes:
    def __init__(self, shares: Shares, standing: StandingOf, witness_since: Callable[[bytes], float]) -> None:
        self._shares = shares
        self._now = shares.peers.host.now
        self._standing = standing
        self._witness_since = witness_since
        self._writers: OrderedDict[bytes, _Writers] = OrderedDict()
        self._promises: OrderedDict[bytes, _Promises] = OrderedDict()

    async def hush(self, peer: Connection, request: Hush) -> Hushed:
        index, state = request.index, await self._shares.store.load(request.index)
        now, promised = self._now(), self._promises
        while promised and next(iter(promised.values())).made_at < now - _LONGEST_S:
            promised.popitem(last=False)
        until = {reader: at for reader, at in promised[index].until.items() if at > now} if index in promised else {}
        full = len(promised) >= MAX_FILES or len(until.keys() - {peer}) >= MAX_READERS
        if full or self._is_shared(index, peer):
            raise Refusal(Reason.BUSY, "others are using this file")
        until[peer] = max(now + request.for_ms / 1000, until.get(peer, now))
        promised[index] = _Promises(now, until)
        promised.move_to_end(index)
        # A server that has joined since a save knows of it, but may have no share yet.
        known = max(state.high, state.floor(), *(header.version for header in state.doubts))
        return Hushed(self._standing(index, request.stamp), *known)

    def delaying(self, store: Handler) -> Handler:
        """Has the acknowledgements of a handler wait for the promises that others have."""

        async def delayed(peer: Connection, request: Write | Commit) -> Message:
            reply = await store(peer, request)
            if isinstance(reply, Stored) and reply.acknowledged and reply.standing.witness:
                header = Header.expect(self._shares.peers.verified(request.header))
                writers = self._note_writer(header.index, peer)
                writers.made_here |= header.parent == NO_ID and not header.forgotten
                await self._keep_promises(header.index, peer, inherited=not writers.made_here)
            return reply

        return delayed

    async def _keep_promises(self, index: bytes, writer: Connection, *, inherited: bool) -> None:
        """A new witness also keeps whatever its own last run, or the last holder, may have promised."""
        now, promises = self._now(), self._promises.get(index)
        ends = [until for reader, until in promises.until.items() if reader is not writer] if promises else []
        if inherited:
            ends.append(min(self._witness_since(index), now) + _LONGEST_S)
        if (until := max(ends, default=now)) > now:
            await asyncio.sleep(until - now)

    def _note_writer(self, index: bytes, peer: Connection) -> _Writers:
        now, known = self._now(), self._writers
        writers = known.setdefault(index, _Writers(id(peer), now, now - SHARED_S))
        if writers.last != id(peer):
            writers.last, writers.other_at = id(peer), writers.last_at
        writers.last_at = now
        known.move_to_end(index)
        while len(known) > MAX_FILES or next(iter(known.values())).last_at < now - SHARED_S:
            known.popitem(last=False)
        return writers

    def _is_shared(self, index: bytes, peer: Connection) -> bool:
        if not (writers := self._writers.get(index)):
            return False
        return self._now() - (writers.other_at if writers.last == id(peer) else writers.last_at) < SHARED_S
