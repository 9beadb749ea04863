"""Listening to change logs (`client/directory/hints/change_log.py`): the synced directory's, and those of directories
in it.

A colleague who has only the cap of a directory in the folder cannot reach any log above that. So the folder listens
there too, and gives a log to each directory that it knows to be shared. Watching a log takes about a request a second,
so only the busiest are watched, and the others are read in turn.

A section of a directory's header says that it has a log, and gives its read cap to those who may only read.
"""

import asyncio
import itertools
from collections.abc import Callable, Mapping
from contextlib import aclosing, suppress
from functools import partial
from typing import NamedTuple

from tenfold.base.tasks import stop
from tenfold.client.api.change_logs import provide_log
from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.directory.hints.change_log import (
    EMPTY,
    HINT_BYTES,
    WRITER_BYTES,
    change_log_cap,
    count_of,
    hints_since,
)
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import BygoneError, NotFoundError, RefusedError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag

HINT_DIGITS = 2 * HINT_BYTES
RETRY_S, REFUSED_S = 3.0, 30.0
MOST_WATCHED, POLL_S = 8, 10.0


class Position(NamedTuple):
    records: int
    revival: bytes = b""
    """A revived log begins its count anew."""


_UNKNOWN = Position(0, b"unknown")


class ChangeLogs:
    """`on_hints` is given what other devices announce in a directory's log. None means that some has been missed."""

    def __init__(
        self, grid: Grid, top: Cap, on_hints: Callable[[Cap, set[str] | None], None] = lambda *_: None
    ) -> None:
        self._grid, self._top, self._on_hints = grid, top, on_hints
        grid.hints.writer = grid.peers.host.random.randbytes(WRITER_BYTES)
        self.positions: dict[bytes, Position] = {}
        """By its directory's index, how far each log has been read. Any other may be younger than the changes there."""
        self._followed = {top}
        self._logs: dict[Cap, File] = {}
        self._written_ns: dict[Cap, int] = {}
        self._watching: dict[Cap, asyncio.Task[None]] = {}
        self._reordered = asyncio.Event()

    @property
    def watched(self) -> Mapping[Cap, File]:
        return {directory: self._logs[directory] for directory in self._watching.keys() & self._logs.keys()}

    async def start(self, directory: Cap) -> None:
        """Makes its log if need be, and notes where that stands. Call this before the directory is read."""

        async def note(log: Snapshot) -> None:
            self.positions[directory.index] = await _end_of(log)

        self.positions[directory.index] = _UNKNOWN
        with suppress(TenfoldError):
            await (await self._open(directory)).look(note)

    def follow(self, directories: set[Cap]) -> None:
        """These, besides the top."""
        if (followed := directories | {self._top}) != self._followed:
            for directory in self._followed - followed:
                self._logs.pop(directory, None)
                self._written_ns.pop(directory, None)
            self._followed = followed
            self._reordered.set()

    async def listen(self) -> None:
        def rank(directory: Cap) -> tuple[bool, int, bytes]:
            return directory != self._top, -self._written_ns.get(directory, 0), directory.index

        try:
            for turn in itertools.count():
                self._reordered.clear()
                for task in filter(asyncio.Task.done, self._watching.values()):
                    task.result()
                ranked = sorted(self._followed, key=rank)
                watched, polled = ranked[:MOST_WATCHED], ranked[MOST_WATCHED:]
                await stop([self._watching.pop(directory) for directory in self._watching.keys() - {*watched}])
                for directory in (one for one in watched if one not in self._watching):
                    self._watching[directory] = asyncio.create_task(self._watch(directory))
                with suppress(TimeoutError):
                    async with asyncio.timeout(POLL_S):
                        await self._reordered.wait()
                if polled and not self._reordered.is_set():
                    with suppress(TenfoldError):
                        await self.read(polled[turn % len(polled)])
        finally:
            await stop(list(self._watching.values()))

    async def read(self, directory: Cap) -> None:
        await (await self._open(directory)).look(partial(self._take, directory))

    async def _watch(self, directory: Cap) -> None:
        while True:
            try:
                async with aclosing((await self._open(directory)).watch()) as versions:
                    async for _ in versions:
                        await self.read(directory)
            except BygoneError:
                with suppress(TenfoldError):  # Disks were lost, and the log holds nothing worth waiting for.
                    await self._grid.file(change_log_cap(directory.write_cap())).revive(EMPTY)
                await asyncio.sleep(REFUSED_S)
            except TenfoldError as error:
                await asyncio.sleep(REFUSED_S if isinstance(error, NotFoundError | RefusedError) else RETRY_S)

    async def _open(self, directory: Cap) -> File:
        if directory not in self._logs:
            if not (cap := await provide_log(self._grid, directory)):
                raise NotFoundError("nobody who can write the directory has synced it")
            self._grid.hints.logged.add(directory)
            self._logs[directory] = self._grid.file(cap)
        return self._logs[directory]

    async def _take(self, directory: Cap, log: Snapshot) -> None:
        was, now = self.positions.get(directory.index, _UNKNOWN), await _end_of(log)
        hints = await hints_since(log, was.records, self._grid.hints.writer) if was.revival == now.revival else None
        self.positions[directory.index], self._written_ns[directory] = now, log.stat.modified_ns * bool(now.records)
        if hints != set():
            self._on_hints(directory, None if hints is None else {hint.hex() for hint in hints})


async def _end_of(log: Snapshot) -> Position:
    return Position(await count_of(log), log.header.section(Tag.REVIVAL))
