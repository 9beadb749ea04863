"""The change log, by which devices that sync one directory tell each other where to look.

A save never touches its directory, and watching every file would take a connection to nearly every server. So each
device watches one small file, whose key follows from the directory's. It holds a count, and the latest records: who
wrote each, and how the index of a changed file or directory starts. These are only hints. A wrong or missing one costs
time, since the reader asks the file's own servers, and since the sweep finds the change anyway.

A section of the directory's header says that it has a log, and gives its read cap to those who may only read.
"""

import asyncio
import struct
from collections.abc import Callable, Iterable
from contextlib import aclosing, suppress
from functools import partial

from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.removing import change_log_cap
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, NotFoundError, RefusedError, TenfoldError
from tenfold.format.caps import Cap, ReadCap, WriteCap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.sections import Tag
from tenfold.frontends.masked_caps import CHANGE_LOG, masked, revealed

HINT_DIGITS = 16
RETRY_S, REFUSED_S = 3.0, 30.0
_WRITER_BYTES = 4
_COUNT, _RECORD = struct.Struct(">Q"), struct.Struct(f">{_WRITER_BYTES}s{HINT_DIGITS // 2}s")
_WHOLE = 0, CHUNK_BYTES
"""All that is ever read, since any writer of the directory can make the log larger."""
KEPT_RECORDS = (CHUNK_BYTES - _COUNT.size) // _RECORD.size


def log_of(directory: File) -> ReadCap | None:
    """As of the directory's version that was last read."""
    section = directory.latest.header.section(Tag.CHANGE_LOG) if directory.latest else b""
    return revealed(CHANGE_LOG, section, directory.cap)


class ChangeLogs:
    """One device's use of them: it listens to that of `top`, and announces in any."""

    def __init__(self, grid: Grid, top: Cap) -> None:
        self._grid, self._top = grid, grid.file(top)
        self.watched: File | None = None
        self._writer = grid.peers.host.random.randbytes(_WRITER_BYTES)
        self._position: int | None = None
        self._unsent: dict[WriteCap, set[str]] = {}
        self._due = asyncio.Event()

    def announce(self, identity: str, directories: Iterable[Cap]) -> None:
        for directory in directories:
            if isinstance(directory, WriteCap):
                self._unsent.setdefault(directory, set()).add(identity[:HINT_DIGITS])
                self._due.set()

    async def flush(self) -> None:
        async def send(directory: WriteCap) -> None:
            hints = self._unsent.pop(directory)
            try:
                with suppress(NotFoundError, RefusedError):  # Trying again would not help, so the sweep has to.
                    await self._grid.file(change_log_cap(directory)).commit(
                        partial(_extend, self._writer, hints), _WHOLE
                    )
            except BaseException:
                self._unsent.setdefault(directory, set()).update(hints)
                raise

        await each(list(self._unsent), send)

    async def keep_sending(self) -> None:
        while True:
            await self._due.wait()
            self._due.clear()
            try:
                await self.flush()
            except TenfoldError:
                await asyncio.sleep(RETRY_S)
                self._due.set()

    async def start(self) -> None:
        """Makes the log if need be, and notes where it stands. Call this before the directory is read."""
        with suppress(TenfoldError):
            self._position, _ = _parse(await (await self._open()).read(*_WHOLE))

    async def listen(self, on_hints: Callable[[set[str] | None], None]) -> None:
        """Passes on what other devices announce, for ever. None means that some of it has been missed."""
        while True:
            try:
                log = await self._open()
                async with aclosing(log.watch()) as versions:
                    async for _ in versions:
                        self._take(await log.read(*_WHOLE), on_hints)
            except BygoneError:
                with suppress(TenfoldError):  # Disks were lost, and the log holds nothing worth waiting for.
                    await self._grid.file(change_log_cap(self._top.cap.write_cap())).revive(_COUNT.pack(0))
                self._position = None
                await asyncio.sleep(REFUSED_S)
            except TenfoldError as error:
                await asyncio.sleep(REFUSED_S if isinstance(error, NotFoundError | RefusedError) else RETRY_S)

    async def _open(self) -> File:
        if not self.watched:
            await self._top.stat()
            if not log_of(self._top) and isinstance(self._top.cap, WriteCap):
                await self._make(change_log_cap(self._top.cap))
            if not (cap := log_of(self._top)):
                raise NotFoundError("nobody who can write the directory has synced it")
            self.watched = self._grid.file(cap)
        return self.watched

    async def _make(self, cap: WriteCap) -> None:
        async def point(draft: Draft) -> None:
            draft.sections[Tag.CHANGE_LOG] = masked(CHANGE_LOG, cap.read_cap().body, self._top.cap)
            draft.modified_us = draft.base.modified_ns // 1000

        await self._grid.create(_COUNT.pack(0), cap=cap)
        await self._top.edit(point)

    def _take(self, raw: bytes, on_hints: Callable[[set[str] | None], None]) -> None:
        count, records = _parse(raw)
        new, self._position = -1 if self._position is None else count - self._position, count
        if not 0 <= new <= len(records):
            on_hints(None)
        elif hints := {hint.hex() for writer, hint in records[len(records) - new :] if writer != self._writer}:
            on_hints(hints)


def _parse(raw: bytes) -> tuple[int, list[tuple[bytes, bytes]]]:
    body = raw[_COUNT.size : CHUNK_BYTES]
    return int.from_bytes(raw[: _COUNT.size]), list(_RECORD.iter_unpack(body[: len(body) - len(body) % _RECORD.size]))


async def _extend(writer: bytes, hints: set[str], draft: Draft) -> None:
    count, records = _parse(await draft.read(*_WHOLE))
    records += [(writer, bytes.fromhex(hint)) for hint in sorted(hints)]
    packed = (_RECORD.pack(*record) for record in records[-KEPT_RECORDS:])
    raw = _COUNT.pack((count + len(hints)) % (1 << 64)) + b"".join(packed)
    await draft.truncate(0)
    await draft.write(0, raw)
