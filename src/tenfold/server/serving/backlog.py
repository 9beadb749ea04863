"""Writes that were refused because this server was still fetching their base, kept until it has that.

A holder that lags fetches the newest version, and a busy file moves on meanwhile. If it forgot the writes that came
during the fetch, it would be behind again after each one, for ever. So it keeps them, and one fetch makes it current.

To store a write late is the same as to have received it late. Nobody is told, and a refusal has never proved anything.
"""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from tenfold.base.waiting import abandon
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header, Version
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Write
from tenfold.server.limits.pool import Pool
from tenfold.server.serving.shares import Rule, Shares
from tenfold.store.errors import DiskFullError, StoreError

KEPT_S = 120.0
MAX_BYTES = 32 << 20
_LEAST_BYTES = 16 << 10
"""Each write counts as this much at least, which bounds their number too."""


class _Kept(NamedTuple):
    base: bytes
    share: int
    rule: Rule
    payer: bytes
    size: int
    until: float


class Backlog:
    def __init__(self, shares: Shares) -> None:
        self.room = Pool(MAX_BYTES)
        self._shares = shares
        self._now = shares.peers.host.now
        self._files: dict[bytes, dict[Version, _Kept]] = {}
        self._tasks: dict[bytes, asyncio.Task[None]] = {}

    def keep(self, payer: bytes, request: Write, header: Header, rule: Rule) -> None:
        """Apply the `rule` once the write's base is here. Without room the write is left to repair."""
        index, size = header.index, max(len(messages.encode(request)), _LEAST_BYTES)
        if not (request.base and self.room.has_room(payer, size)) or header.version in self._files.get(index, ()):
            return
        self.room.take(payer, size)
        kept = _Kept(request.base, request.share, rule, payer, size, self._now() + KEPT_S)
        self._files.setdefault(index, {})[header.version] = kept
        if index not in self._tasks:
            self._tasks[index] = asyncio.create_task(self._work_off(index))

    def close(self) -> None:
        abandon(self._tasks.values())

    async def _work_off(self, index: bytes) -> None:
        writes = self._files[index]
        try:
            with suppress(StoreError):
                while writes:
                    await self._take_next(index, writes)
        finally:
            del self._files[index], self._tasks[index]
            for write in writes.values():
                self.room.take(write.payer, -write.size)

    async def _take_next(self, index: bytes, writes: dict[Version, _Kept]) -> None:
        """Store or drop the oldest write that need wait no longer. If there is none, wait for a change."""
        state, now = await self._shares.store.load(index), self._now()
        for version in sorted(writes):
            write = writes[version]
            is_void = version <= state.high or write.until <= now
            if is_void or state.copy(write.base, write.share):
                del writes[version]
                self.room.take(write.payer, -write.size)
                if not is_void:
                    with suppress(Refusal, DiskFullError):
                        await self._shares.change(index, write.rule)
                return await asyncio.sleep(0)  # Hundreds may be due at once.
        await self._shares.changed(index, min(write.until for write in writes.values()) - now + 0.01)
