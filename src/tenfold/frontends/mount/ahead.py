"""Asking ahead of a program that walks a tree, so that `find` waits less for each directory.

Only the `stat` of a directory or a symlink is answered from what is found here. Programs read as much of a file as its
`stat` says, so that needs the last save. So do an open, a listing and a name that seems not to exist.
"""

import asyncio
import contextlib
from bisect import bisect_left, bisect_right
from collections import OrderedDict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import count, islice
from typing import Generic, NamedTuple, TypeVar

from tenfold.base.tasks import Tasks
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.names import fold
from tenfold.client.read.snapshot import Stat
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.mount.clock import now

K = TypeVar("K")
V = TypeVar("V")

FRESH_S = 1
"""How long a directory's or a symlink's name and times, and an open file's size, are believed."""
_WALK_STEPS, _WALK_S = 3, 2.0
"""A program that lists so many directories in so long is taken to be walking."""
_PACE_S, _LEAD = 0.25, 6
"""Each sweep asks about six times as many as were looked at in the last quarter of a second."""
_LEAST, _MOST = 16, 512
_MOST_SWEEPS = 16
_PASSED_S = 10.0
WHOLE_BYTES = 512 << 10
"""A larger directory is not read whole. The names to come are known only if a program has listed it."""


class Sighting(NamedTuple, Generic[V]):
    at: float
    """When the grid was asked."""
    value: V


class Recent(Generic[K, V]):
    """A map that forgets."""

    def __init__(self, for_s: float = FRESH_S) -> None:
        self._for_s = for_s
        self._seen: OrderedDict[K, Sighting[V]] = OrderedDict()

    def get(self, key: K) -> Sighting[V] | None:
        seen = self._seen.get(key)
        return seen if seen and now() - seen.at < self._for_s else None

    def note(self, key: K, at: float, value: V) -> None:
        if key not in self._seen or self._seen[key].at < at:
            self._seen.pop(key, None)
            self._seen[key] = Sighting(at, value)
        self._expire()

    def _expire(self) -> None:
        while self._seen and not self.get(oldest := next(iter(self._seen))):
            del self._seen[oldest]


class Place(NamedTuple):
    """Where a walk is in one directory."""

    directory: Cap
    key: str


@dataclass
class _Sweep:
    directories_left: int
    entered: set[Cap] = field(default_factory=set)


class _Pace:
    """How fast programs are going through directories."""

    def __init__(self) -> None:
        self._steps: deque[tuple[float, Cap]] = deque(maxlen=_MOST)

    def note(self, cap: Cap) -> None:
        if all(cap != earlier for _, earlier in islice(reversed(self._steps), _WALK_STEPS)):
            self._steps.append((now(), cap))

    def lead(self) -> int:
        """How many to ask about ahead."""
        times = [at for at, _ in self._steps]
        in_walk, lately = (len(times) - bisect_left(times, now() - span_s) for span_s in (_WALK_S, _PACE_S))
        return min(max(_LEAD * lately, _LEAST), _MOST) if in_walk >= _WALK_STEPS else 0


class Ahead:
    def __init__(self, grid: Grid) -> None:
        self.entries: Recent[tuple[Cap, str], Entry | None] = Recent()
        """By directory and key. None marks a name that has changed since, so that no older answer can stand."""
        self.stats: Recent[Cap, Stat] = Recent()
        """Of directories."""
        self.changed: Recent[Cap, None] = Recent()
        """Files with several names that this mount has changed. What was heard of them before is out of date."""
        self._grid = grid
        self._passed: Recent[Cap, None] = Recent(_PASSED_S)
        self._listings: Recent[Cap, list[Entry]] = Recent()
        self._pace = _Pace()
        self._sweeps: Tasks[int] = Tasks()
        self._numbers = count()

    def note_listing(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        if len(entries) <= WHOLE_BYTES // 64:
            self._listings.note(directory, asked_at, entries)
            self._note_entries(directory, asked_at, entries)

    def sweep(self, trail: Iterable[Place]) -> None:
        """The trail leads from a directory that is being listed up to the root."""

        async def climb() -> None:
            for place in places:
                await self._enter(place, sweep)

        places = list(trail)
        self._pace.note(listed := places[0].directory)
        self._passed.note(listed, now(), None)
        sweep = _Sweep(self._pace.lead())
        if sweep.directories_left and len(self._sweeps) < _MOST_SWEEPS:
            self._sweeps.start(next(self._numbers), climb())

    async def close(self) -> None:
        await self._sweeps.close()

    async def _enter(self, place: Place, sweep: _Sweep) -> None:
        if place.directory in sweep.entered or not sweep.directories_left:
            return
        sweep.entered.add(place.directory)
        sweep.directories_left -= 1
        below: list[Cap] = []
        with contextlib.suppress(TenfoldError):
            below = [one.cap for one in await self._to_come(place) if one.cap and one.cap.directory and one.owned]
        await asyncio.gather(*(self._enter(Place(cap, ""), sweep) for cap in below))

    async def _to_come(self, place: Place) -> list[Entry]:
        """Programs go in order of the names, or nearly. Of those before the place, they may want what they skipped."""
        cap, directory, asked_at = place.directory, self._grid.directory(place.directory), now()
        entries: list[Entry] = []
        if (listing := self._listings.get(cap)) and asked_at - listing.at < FRESH_S / 2:
            entries = listing.value
        elif (directory.file.last_seen or await directory.file.stat()).size <= WHOLE_BYTES:
            entries = await directory.entries()
            self.note_listing(cap, asked_at, entries)
            if stat := directory.file.last_seen:
                self.stats.note(cap, asked_at, stat)
        at = bisect_right(entries, place.key, key=lambda entry: fold(entry.name))
        return entries[at:] + [entry for entry in entries[:at] if not (entry.cap and self._passed.get(entry.cap))]

    def _note_entries(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        for entry in entries:
            self.entries.note((directory, fold(entry.name)), asked_at, entry)
