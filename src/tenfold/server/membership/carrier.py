"""Carries shares from a substitute data folder to the one that it stands in for, by way of the key folder.

A substitute may be hidden or gone once the real disk is back. If eight or more return together, the files that were
saved meanwhile would have no three shares. So each share whose header `rollback_guard.py` logs is copied too.

A copy is one file: the header, and then each run of records with its proof. All is validated when it is taken in.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import closing, suppress

import msgspec

from tenfold.base.waiting import wait
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.membership.rollback_guard import RollbackGuard
from tenfold.server.serving.shares import Shares, Step
from tenfold.server.serving.staging import Staging
from tenfold.store.disk import Disk
from tenfold.store.store import StoreError

log = logging.getLogger(__name__)

MAX_BYTES = 8 << 30
DISK_PART = 4
"""The copies take at most one part in this many of the room that the key folder's disk has."""
_PREFIX = "share-"
_BLOCK_BYTES = 4096
_MAX_FRAME_BYTES = 4 << 20
_PAGE = 1024
_REST_S = 0.05
_TIDY_S = 2.0
"""A notice frees older copies, and is not logged until the next sync."""


def _name(copy: Copy) -> str:
    return f"{_PREFIX}{copy.header.index.hex()}-{copy.header.id.hex()}-{copy.share}"


def _index_in(name: str) -> bytes:
    return bytes.fromhex(name.split("-")[1])


def _size(copy: Copy) -> int:
    return copy.header.chunks * RECORD_BYTES + _BLOCK_BYTES


class Carrier:
    def __init__(self, shares: Shares, guard: RollbackGuard, keys: Disk) -> None:
        self._shares = shares
        self._store = shares.store
        self._guard = guard
        self._disk = keys
        self._files: dict[bytes, dict[str, int]] = {}
        """The copies of each file, with their sizes. Those that an earlier run may have left unfinished have none."""
        self._bytes = 0
        self._seen_up_to = 0
        self._taken_in = False
        self.left_behind: set[bytes] = set()
        """Files whose newest shares could not be copied."""

    async def take_in(self) -> None:
        """Store the copies that the data folder lacks. Call it at every start, before the server answers."""
        if self._taken_in:
            return
        try:
            for name in self._disk.names():
                if name.startswith(_PREFIX):
                    with suppress(Refusal, msgspec.DecodeError):
                        await self._take(name)
                    self._files.setdefault(_index_in(name), {})[name] = 0
        except OSError as error:
            log.error("cannot read the shares in the server's own folder", extra={"cause": str(error)})
            self._files = {}  # They stay for the next start.
        if self._files:
            await self._store.sync()
        self._taken_in = True

    async def run(self) -> None:
        """Call it once the guard has begun its run."""
        while True:
            self._guard.logged.clear()
            await self.catch_up()
            await (wait(self._guard.logged, _TIDY_S) if self._files else self._guard.logged.wait())
            await asyncio.sleep(_REST_S)

    async def catch_up(self) -> None:
        """Call it before the server stops, too."""
        if not self._taken_in:
            return
        with suppress(StoreError):
            while self._guard.is_logging and (changes := self._store.changes(self._seen_up_to, _PAGE)):
                for number, index, _ in changes:
                    await self._carry(index)
                    self._seen_up_to = number
                await asyncio.sleep(0)
            if not self._guard.is_logging:
                self.left_behind.clear()
                for index in list(self._files):
                    await self._carry(index)

    async def _carry(self, index: bytes) -> None:
        """Older copies go only once the newer ones are durable."""
        state, disk = self._store.head(index), self._disk
        copies = state.copies if self._guard.logs(index, state) and not state.final_deletion() else ()
        if not (copies or index in self._files):
            return
        kept = self._files.setdefault(index, {})
        wanted = {_name(copy): copy for copy in copies}
        try:
            for name, copy in wanted.items():
                if not (kept.get(name) or copy.missing):
                    await self._write(name, copy, kept)
            if not any(copy.missing for copy in copies):
                for name in [name for name in kept if name not in wanted]:
                    await self._remove(name, kept)
            if copies:
                await disk.run(disk.sync_folder)
            self.left_behind.discard(index)
        except Refusal:
            pass  # The copy has been replaced or has rotted, and either is a change to the file.
        except OSError as error:
            if not self.left_behind:
                log.error("cannot keep shares in the server's own folder", extra={"cause": str(error)})
            self.left_behind.add(index)
        if not kept:
            del self._files[index]

    async def _write(self, name: str, copy: Copy, kept: dict[str, int]) -> None:
        disk, header, offset = self._disk, copy.header, 0
        if self._bytes + _size(copy) > min(MAX_BYTES, (self._bytes + disk.free_bytes()) // DISK_PART):
            raise OSError("there is too little room")

        async def append(value: object) -> None:
            nonlocal offset
            body = msgspec.msgpack.encode(value)
            await disk.run(lambda: disk.write(name, offset, len(body).to_bytes(4, "little"), body))
            offset += 4 + len(body)

        kept[name] = 0
        await append((header.raw, copy.share))
        for first in range(0, header.chunks, MAX_RUN_CHUNKS):
            await append((first, *await self._shares.records(copy, first, min(MAX_RUN_CHUNKS, header.chunks - first))))
        await disk.run(lambda: disk.sync(name))
        kept[name] = _size(copy)
        self._bytes += kept[name]

    async def _remove(self, name: str, kept: dict[str, int]) -> None:
        with suppress(FileNotFoundError):
            await self._disk.run(lambda: self._disk.remove(name))
        self._bytes -= kept.pop(name)

    async def _frames(self, name: str) -> AsyncIterator[bytes]:
        disk, offset = self._disk, 0

        def read() -> bytes:
            length = int.from_bytes(disk.read(name, offset, 4), "little")
            return disk.read(name, offset + 4, min(length, _MAX_FRAME_BYTES))

        while body := await disk.run(read):
            offset += 4 + len(body)
            yield body

    async def _take(self, name: str) -> None:
        shares, frames = self._shares, self._frames(name)
        raw, share = msgspec.msgpack.decode(await anext(frames, b""), type=tuple[bytes, int])
        header = shares.header(raw)
        state = await self._store.load(header.index)
        if state.copy(header.id, share) or header.version < state.floor():
            return
        shares.check_header(state, header)
        with closing(Staging(shares, header, share)) as staging:
            async for frame in frames:
                await staging.add(*msgspec.msgpack.decode(frame, type=tuple[int, bytes, bytes]))
            delta = await staging.delta(None, [])

            def keep(state: FileState) -> Step:
                return accept.with_copy(state, Copy(header, share, header.chunks)), delta

            await shares.change(header.index, keep)
            await self._store.durable(header.index)
