"""The latest era of each group, beside the keys. One that has lost all ten disks must not begin an era again."""

import asyncio
import logging
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import Era
from tenfold.server.membership.key_notes import bodies_in, framed
from tenfold.store.disk import Disk

log = logging.getLogger(__name__)

_NAME = "eras"


class EraNotes:
    """The file only grows, so a torn write loses nothing older."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        bodies = []
        with suppress(OSError):
            bodies = list(bodies_in(disk.read(_NAME, 0, disk.size(_NAME))))
        entries = [msgspec.msgpack.decode(body, type=tuple[Group, Era]) for body in bodies]
        self._at_start, self._noted = dict(entries), dict(entries)
        self._length = sum(len(framed(entry)) for entry in entries)
        self._unwritten: asyncio.Queue[tuple[Group, int]] = asyncio.Queue()

    def at_start(self, group: Group) -> int:
        return max(
            (era for other, era in self._at_start.items() if other.covers(group) or group.covers(other)), default=0
        )

    def note(self, group: Group, era: int) -> None:
        if era > self._noted.get(group, 0):
            self._noted[group] = era
            self._unwritten.put_nowait((group, era))

    async def run(self) -> None:
        while True:
            frame = framed(await self._unwritten.get())
            try:
                await self._disk.run(partial(self._append, frame))
            except OSError as error:
                log.error("cannot keep notes in the server's own folder", extra={"cause": str(error)})

    def _append(self, frame: bytes) -> None:
        self._disk.write(_NAME, self._length, frame)
        self._disk.sync(_NAME)
        self._disk.sync_folder()
        self._length += len(frame)
