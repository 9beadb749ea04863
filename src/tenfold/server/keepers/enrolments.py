"""The enrolments that a server has taken, in a file beside its keys that only grows, so they outlive its data folder.

Each has a cell of one size, with a checksum. So damage costs only the cells that it touches.
"""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial

import msgspec

from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.enrolment import MAX_MEMBERS, Enrolment
from tenfold.protocol.wire.keeper_messages import PAGE_ENROLMENTS
from tenfold.server.membership.key_notes import bodies_in, framed
from tenfold.store.disk import Disk

KEYS_PER_MEMBER = 8
_FILE = "enrolments"
_CELL_BYTES = 320


class EnrolmentFile:
    """Its methods raise OSError. The limits are for each term, so that a thief cannot use up the next one's."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._lock = asyncio.Lock()
        self._term = -1
        self._pairs: set[bytes] = set()
        self._counts = Counter[bytes]()

    async def add(self, enrolment: Enrolment) -> None:
        async with self._lock:
            if enrolment.term != self._term:
                await self._index(enrolment.term)
            if enrolment.member + enrolment.own_key in self._pairs:
                return
            if self._counts[enrolment.member] >= KEYS_PER_MEMBER or len(self._pairs) >= MAX_MEMBERS:
                raise Refusal(Reason.TOO_LARGE, "too many keys have been enrolled")
            await self._disk.run(partial(self._append, enrolment))
            self._note(enrolment)

    async def page(self, start: int, count: int = PAGE_ENROLMENTS) -> tuple[list[Enrolment], int]:
        """Some from that cell on, and where the rest begin, or 0."""
        return await self._disk.run(partial(self._read, start, count))

    async def _index(self, term: int) -> None:
        self._term, self._pairs, self._counts, start = -1, set(), Counter(), 0
        while self._term != term:
            enrolments, start = await self.page(start)
            for one in enrolments:
                if one.term == term:
                    self._note(one)
            if not start:
                self._term = term

    def _note(self, enrolment: Enrolment) -> None:
        self._pairs.add(enrolment.member + enrolment.own_key)
        self._counts[enrolment.member] += 1

    def _cells(self) -> int:
        with suppress(FileNotFoundError):
            return self._disk.size(_FILE) // _CELL_BYTES
        return 0

    def _append(self, enrolment: Enrolment) -> None:
        self._disk.write(_FILE, self._cells() * _CELL_BYTES, framed(enrolment).ljust(_CELL_BYTES, b"\0"))
        self._disk.sync(_FILE)
        self._disk.sync_folder()

    def _read(self, start: int, count: int) -> tuple[list[Enrolment], int]:
        found, cells, end = [], self._cells(), start + count
        raw = self._disk.read(_FILE, start * _CELL_BYTES, count * _CELL_BYTES) if start < cells else b""
        for at in range(0, len(raw), _CELL_BYTES):
            with suppress(msgspec.DecodeError):
                found.append(msgspec.msgpack.decode(next(bodies_in(raw[at : at + _CELL_BYTES]), b""), type=Enrolment))
        return found, end if end < cells else 0
