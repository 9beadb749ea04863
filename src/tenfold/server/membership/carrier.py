"""Carries shares from a substitute data folder to the one that it stands in for, by way of the key folder.

A substitute may be hidden or gone once the real disk is back. If eight or more return together, the files that were
saved meanwhile would have no three shares. So each share whose header `rollback_guard.py` logs is copied too.

A copy is one file: the header, and then each run of records with its proof. All is validated when it is taken in.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import closing, suppress
from functools import partial

import msgspec

from tenfold.base.waiting import wait
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.membership.rollback_guard import RollbackGuard
from tenfold.server.serving.shares import Shares, Step
from tenfold.server.serving.staging import Staging
from tenfold.store.disk import Disk
from tenfold.store.store import DiskFullError, StoreError

log = logging.getLogger(__name__)

MAX_BYTES = 8 << 30
DISK_PART = 4
"""The copies take at most one part in this many of the room that the key folder's disk has."""
_PREFIX = "share-"
_BLOCK_BYTES = 4096
_MAX_FRAME_BYTES = 4 << 20
_PAGE = 1024
_REST_S = 0.05
_REST_FACTOR = 4
"""Each edit of a large file means copying all of its share, so it rests this many times as long as it worked."""
_RETRY_S = 30.0
_PIN_S = 2.0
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
        self._now = shares.peers.host.now
        self._files: dict[bytes, dict[str, int]] = {}
        """The copies of each file that the data folder has had too, with their sizes."""
        self._finished: set[str] = set()
        """Those that this run has written. An earlier one may have left others unfinished."""
        self._bytes = 0
        self._seen_up_to = 0
        self._untaken: dict[str, int] | None = None
        """The copies that the data folder has yet to take, smallest first."""
        self.left_behind: set[bytes] = set()
        """Files whose newest shares could not be copied."""

    @property
    def waiting_bytes(self) -> int:
        """Of the copies for which the data folder has had no room."""
        return sum((self._untaken or {}).values())

    async def take_in(self) -> None:
        """Store the copies that the data folder lacks, if they fit. Call it at a start, before the server answers."""
        if self._untaken is None:
            self._untaken = {}
            with suppress(OSError):  # The guard reports a key folder that cannot be read.
                sizes = {name: self._disk.size(name) for name in self._disk.names() if name.startswith(_PREFIX)}
                self._untaken = dict(sorted(sizes.items(), key=lambda item: item[1]))
        for name, size in list(self._untaken.items()):
            with suppress(DiskFullError, OSError):
                with suppress(Refusal, msgspec.DecodeError):
                    await self._take(name, size)
                self._note(name, self._untaken.pop(name))

    async def run(self) -> None:
        """Call it once the guard has begun its run."""
        retry_at = self._now() + _RETRY_S
        with suppress(StoreError):
            while True:
                self._guard.logged.clear()
                if self._untaken and self._now() > retry_at:
                    await self.take_in()
                    retry_at = self._now() + _RETRY_S
                began_at = self._now()
                await self.catch_up()
                await asyncio.sleep(min((self._now() - began_at) * _REST_FACTOR, _RETRY_S))
                await (wait(self._guard.logged, _TIDY_S) if self._files or self._untaken else self._guard.logged.wait())
                await asyncio.sleep(_REST_S)

    async def catch_up(self) -> None:
        """Call it before the server stops, too."""
        if self._untaken is None:
            return
        with suppress(StoreError):
            last = self._store.change_number
            while (
                self._guard.is_logging
                and self._seen_up_to < last
                and (changes := self._store.changes(self._seen_up_to, _PAGE))
            ):
                for number, index, _ in changes:
                    await self._carry(index)
                    self._seen_up_to = number
                await asyncio.sleep(0)
            if not self._guard.is_logging:
                self.left_behind.clear()
                for index in list(self._files):
                    await self._carry(index)

    async def _carry(self, index: bytes) -> None:
        """The newest copy and the saved one. Older ones go once one of those is durable, or if it needs their room."""
        state, disk = self._store.head(index), self._disk
        copies = state.copies if self._guard.logs(index, state) and not state.final_deletion() else ()
        copies = tuple(copy for copy in copies if copy is copies[-1] or copy.header.version == state.floor())
        wanted = {_name(copy): copy for copy in copies if not copy.missing and _name(copy) not in (self._untaken or ())}
        kept = self._files.get(index, {})
        stale = [name for name in kept if name not in wanted]
        try:
            for name, copy in wanted.items():
                if name not in kept and not self._fits(copy):
                    await self._remove(stale)
                    if not self._fits(copy):
                        raise OSError("there is too little room")
                if name not in self._finished:
                    await self._write(name, copy)
            if wanted:
                await disk.run(disk.sync_folder)
            if wanted or not copies:
                await self._remove(stale)
            self.left_behind.discard(index)
        except Refusal:
            pass  # The copy has been replaced or has rotted, and either is a change to the file.
        except OSError as error:
            if not self.left_behind:
                log.error("cannot keep shares in the server's own folder", extra={"cause": str(error)})
            self.left_behind.add(index)

    def _fits(self, copy: Copy) -> bool:
        return self._bytes + _size(copy) <= min(MAX_BYTES, (self._bytes + self._disk.free_bytes()) // DISK_PART)

    def _note(self, name: str, size: int) -> None:
        kept = self._files.setdefault(_index_in(name), {})
        self._bytes += size - kept.get(name, 0)
        kept[name] = size

    async def _write(self, name: str, copy: Copy) -> None:
        disk, header, offset = self._disk, copy.header, 0

        async def append(value: object) -> None:
            nonlocal offset
            body = msgspec.msgpack.encode(value)
            await disk.run(lambda: disk.write(name, offset, len(body).to_bytes(4, "little"), body))
            offset += 4 + len(body)

        is_new = name not in self._files.get(header.index, ())
        self._note(name, _size(copy))
        try:
            await append((header.raw, copy.share))
            for first in range(0, header.chunks, MAX_RUN_CHUNKS):
                if header.chunks > MAX_RUN_CHUNKS:
                    self._store.pin(header.index, header.id, _PIN_S)  # A busy file would never be copied whole.
                await append(
                    (first, *await self._shares.records(copy, first, min(MAX_RUN_CHUNKS, header.chunks - first)))
                )
            await disk.run(lambda: disk.sync(name))
        except (Refusal, OSError):
            await self._remove([name] if is_new else [])
            raise
        self._finished.add(name)

    async def _remove(self, names: list[str]) -> None:
        for name in names:
            if name in (kept := self._files.get(index := _index_in(name), {})):
                with suppress(FileNotFoundError):
                    await self._disk.run(partial(self._disk.remove, name))
                self._bytes -= kept.pop(name)
                self._finished.discard(name)
                if not kept:
                    del self._files[index]

    async def _frames(self, name: str) -> AsyncIterator[bytes]:
        disk, offset = self._disk, 0

        def read() -> bytes:
            length = int.from_bytes(disk.read(name, offset, 4), "little")
            return disk.read(name, offset + 4, min(length, _MAX_FRAME_BYTES))

        while body := await disk.run(read):
            offset += 4 + len(body)
            yield body

    async def _take(self, name: str, size: int) -> None:
        shares, frames = self._shares, self._frames(name)
        raw, share = msgspec.msgpack.decode(await anext(frames, b""), type=tuple[bytes, int])
        header = shares.header(raw)
        state = await self._store.load(header.index)
        if state.copy(header.id, share) or header.version < state.floor():
            return
        shares.check_header(state, header)
        if self._store.free_bytes - size < reserved_bytes(self._store) // 2:  # Edits and deletions need the rest.
            raise DiskFullError("the data folder has no room for it")
        with closing(Staging(shares, header, share)) as staging:
            async for frame in frames:
                await staging.add(*msgspec.msgpack.decode(frame, type=tuple[int, bytes, bytes]))
            delta = await staging.delta(None, [])

            def keep(state: FileState) -> Step:
                return accept.with_copy(state, Copy(header, share, header.chunks)), delta

            await shares.change(header.index, keep)
            await self._store.durable(header.index)
