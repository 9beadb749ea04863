"""The replaced copies that stay in their files' rows, and what each is waiting for.

A hold ends only when its version is on the shelf, or is needless. If the shelf cannot take it, the file is *stuck*:
there is no room for both, the disk fails to read, or the shelf has another share. It then stays held, and is listed
and served from there until it can be settled, expires or gives way.
"""

import asyncio
import logging
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from tenfold.format.statements import Header
from tenfold.protocol.file import keeping
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.file.keeping import Ending, Kept, Rank
from tenfold.protocol.file.state import Copy
from tenfold.protocol.membership.placement import Group
from tenfold.server.history.lists import digest_of
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError

log = logging.getLogger(__name__)

SETTLE_S = 60.0
HURRIED_FILES = 2048
HURRIED_HOLDS = 64
"""Of one file."""
MAX_STUCK_HOLDS = 4 * HURRIED_HOLDS
_ENDING = struct.Struct(">QQ?Q")
_LATEST_BYTES = 8
"""A hold's note has only the first field. Unless the others are as usual, a second hold has them all."""
_WITH_NIGHTS = struct.Struct(_ENDING.format + "II")
"""The note of a hold by the rule of `holding.py`."""


class Held(NamedTuple):
    copy: Copy
    ending: Ending | None
    """None for one that is held only as the anchor."""


class Holds:
    """`on_gap` hears of a file that may have earlier versions which this server never held."""

    def __init__(self, shares: Shares, on_gap: Callable[[bytes], object]) -> None:
        self._store, self._archive, self._host = shares.store, shares.store.archive, shares.peers.host
        self.on_gap = on_gap
        self.waiting: dict[bytes, float] = {}
        """The files that are to be settled, each with when."""
        self.hurried: dict[bytes, None] = {}
        self.undecided: dict[bytes, dict[Header, Ending]] = {}
        """By file, each with when it was replaced."""
        self.settled: dict[tuple[bytes, bytes], None] = {}
        """By file and version, the holds that end once the archive is synced."""
        self.stuck: dict[bytes, float] = {}
        """Each with how many free bytes are worth another try before the next review."""
        self.unread: set[bytes] = set()
        """The files of which the disk has failed to read something, until repair has seen to it."""
        self.arrivals: dict[bytes, dict[int, int]] = {}
        """By file and signed time, when a save came whose time was far behind. Settling moves them to the shelf."""
        self._digests: dict[bytes, tuple[object, int]] = {}
        """By file, the store's mark of its holds, and their digest if none is settled."""
        self.wake = asyncio.Event()
        self._settle_s = SETTLE_S * (1 - shares.peers.key[0] / 1024)
        """A file's holders see the same saves. If they settled it together, no seven would be quick."""

    def now_s(self) -> int:
        return max(0, self._host.wall_us() // 10**6)

    def keep(self, header: Header, ending: Ending) -> None:
        index, note = header.index, _ENDING.pack(*ending[:4])
        holds = self._store.hold(index, header.id, note[:_LATEST_BYTES])
        if ending != Ending(ending.latest_s):
            self._store.hold(index, header.id, note)
        self.queue(index, hurried=holds >= (MAX_STUCK_HOLDS if index in self.stuck else HURRIED_HOLDS))

    def hold(self, header: Header, ending: Ending) -> None:
        """For its nights, whether or not it is kept as history too."""
        self._store.hold(header.index, header.id, _WITH_NIGHTS.pack(*ending[:4], *ending.nights))
        self.settled.pop((header.index, header.id), None)
        self.queue(header.index)

    def queue(self, index: bytes, *, hurried: bool = False) -> None:
        if hurried:
            self.hurried[index] = None
        if hurried or not self.waiting or len(self.waiting) > HURRIED_FILES:
            self.wake.set()
        self.waiting.setdefault(index, self._host.now() + self._settle_s)

    def held(self, index: bytes) -> list[Held]:
        """Oldest first."""
        found: dict[Copy, Ending | None] = {}
        by_rule: dict[Copy, Ending] = {}
        for copy, note in self._store.holds(index):
            first, latest_s = found.get(copy), int.from_bytes(note[:_LATEST_BYTES])
            if len(note) == _WITH_NIGHTS.size:
                *fields, first_night, last_night = _WITH_NIGHTS.unpack(note)
                nights = Nights(first_night, last_night).joined(by_rule[copy].nights if copy in by_rule else NO_NIGHTS)
                by_rule[copy] = Ending(*fields)._replace(nights=nights, is_named=False)
            elif not first:
                found[copy] = Ending(latest_s) if note else None
            elif len(note) == _ENDING.size and first == Ending(latest_s):
                found[copy] = keeping.corrected(Kept.of(copy.header, *_ENDING.unpack(note)), self.now_s()).ending
        for copy, ending in by_rule.items():
            found[copy] = (found.get(copy) or ending)._replace(nights=ending.nights)
        return sorted(map(Held._make, found.items()), key=lambda held: held.copy.header.version)

    def unshelved(self, index: bytes) -> list[tuple[Copy, Ending]]:
        """The kept versions that are only held."""
        return [(copy, end) for copy, end in self.held(index) if end and (index, copy.header.id) not in self.settled]

    def for_nights(self, index: bytes) -> list[Copy]:
        """Those of them that the rule of `holding.py` keeps."""
        return [copy for copy, ending in self.unshelved(index) if ending.nights.are_held(self.now_s())]

    async def off_shelf(self, index: bytes) -> list[Copy]:
        """With those that only an unconfirmed save has replaced."""
        return [*keeping.to_hold(await self._store.peek(index)), *(copy for copy, _ in self.unshelved(index))]

    def digests(self, group: Group) -> dict[bytes, int]:
        """For each file, the digest of the whole versions that have yet to be put on the shelf.

        Every fellow asks, and thousands of files may wait. So only those that have changed are looked at again.
        """
        files, settling, known = self.waiting | self.stuck, {index for index, _ in self.settled}, self._digests
        for index in (known.keys() - files.keys()) | (known.keys() & settling):
            del known[index]
        found = {}
        for index in filter(group.holds, files):
            mark = self._store.holds_mark(index)
            if not (last := known.get(index)) or last[0] != mark:
                held = {Kept.of(copy.header, *ending) for copy, ending in self.unshelved(index) if not copy.missing}
                last = mark, digest_of(held)
                if index not in settling:
                    known[index] = last
            found[index] = last[1]
        return found

    def ranked(self, index: bytes) -> list[tuple[Rank, Copy]]:
        """Those that may give way, in that order."""
        if not (held := self.unshelved(index)):
            return []
        newest = self._store.head(index).newest()
        current_us = newest.history.time_us if newest and newest.history else 0
        versions = [Kept.of(copy.header, *ending) for copy, ending in held]
        return [
            (rank, held[at][0])
            for rank, at in keeping.ranks(versions, current_us, keeping.held(versions, self.now_s()))
        ]

    def free(self, needless: list[Header]) -> None:
        for header in needless:
            if header in self.undecided.get(header.index, ()):
                self.end_doubt(header)

    def end_doubt(self, header: Header) -> None:
        """The next settling frees the copy, unless it has been kept."""
        del self.undecided[header.index][header]
        if not self.undecided[header.index]:
            del self.undecided[header.index]
        self.queue(header.index)

    def all_undecided(self) -> list[tuple[Header, Ending]]:
        """Those that were replaced longest ago come first."""
        return sorted((one for file in self.undecided.values() for one in file.items()), key=lambda one: one[1])

    def signed_times_us(self, index: bytes) -> set[int]:
        """Of the copies in a file's row."""
        copies = *self._store.head(index).copies, *(copy for copy, _ in self._store.holds(index))
        return {copy.header.history.time_us for copy in copies if copy.header.history}

    def note_unread(self, index: bytes) -> None:
        if index not in self.unread:
            log.warning("the disk fails to read earlier versions of file %s", index.hex()[:16])
            self.unread.add(index)
            self.on_gap(index)

    @contextmanager
    def holding(self, current: Copy | None) -> Iterator[None]:
        """While a copy is becoming the anchor, a save may replace it before its file's card says so."""
        if not (current and current.header.chunks):
            yield
            return
        index, version = key = current.header.index, current.header.id
        self._store.hold(index, version, b"")
        self.settled.pop(key, None)
        try:
            yield
        finally:
            if self._store.head(index).copy(version, current.share):
                self.settled[key] = None
            else:
                self.queue(index)

    def sync_soon(self) -> None:
        self.wake.set()

    async def sync(self) -> None:
        """A file that has no card needs nothing of the archive, so its holds end even if that finds no room."""
        settled = list(self.settled)
        try:
            await self._archive.sync()
        except DiskFullError:
            self._let_go([key for key in settled if not self._archive.card(key[0])])
            raise
        self._let_go(settled)

    def _let_go(self, settled: list[tuple[bytes, bytes]]) -> None:
        if ended := [key for key in settled if key in self.settled]:
            self._store.let_go(ended)
        for key in ended:
            del self.settled[key]
