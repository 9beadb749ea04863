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

    async def add(self, *enrolments: Enrolment) -> None:
        """All of one term. One that is beyond a limit is refused, once the others are on disk."""
        async with self._lock:
            if enrolments and enrolments[0].term != self._term:
                await self._index(enrolments[0].term)
            term, self._term, fresh = self._term, -1, []  # So that the index is made anew if the disk fails.
            for one in enrolments:
                has_room = self._counts[one.member] < KEYS_PER_MEMBER and len(self._pairs) < MAX_MEMBERS
                if has_room and one.pair not in self._pairs:
                    self._note(one)
                    fresh.append(one)
            if fresh:
                await self._disk.run(partial(self._append, fresh))
            self._term = term
            if any(one.pair not in self._pairs for one in enrolments):
                raise Refusal(Reason.TOO_LARGE, "too many keys have been enrolled")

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
        self._pairs.add(enrolment.pair)
        self._counts[enrolment.member] += 1

    def _cells(self) -> int:
        with suppress(FileNotFoundError):
            return self._disk.size(_FILE) // _CELL_BYTES
        return 0

    def _append(self, enrolments: list[Enrolment]) -> None:
        cells = b"".join(framed(one).ljust(_CELL_BYTES, b"\0") for one in enrolments)
        self._disk.write(_FILE, self._cells() * _CELL_BYTES, cells)
        self._disk.sync(_FILE)
        self._disk.sync_folder()

    def _read(self, start: int, count: int) -> tuple[list[Enrolment], int]:
        found, cells, end = [], self._cells(), start + count
        raw = self._disk.read(_FILE, start * _CELL_BYTES, count * _CELL_BYTES) if start < cells else b""
        for at in range(0, len(raw), _CELL_BYTES):
            with suppress(msgspec.DecodeError):
                found.append(msgspec.msgpack.decode(next(bodies_in(raw[at : at + _CELL_BYTES]), b""), type=Enrolment))
        return found, end if end < cells else 0
