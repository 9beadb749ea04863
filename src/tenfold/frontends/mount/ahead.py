"""Asking ahead of a program that walks a tree, so that `rsync` or `git status` does not wait once for each file.

Only `stat` is answered from what is found here, since it may be a second old anyway. An open, a listing and a name that
seems not to exist always go to the grid.
"""

import asyncio
import contextlib
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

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
"""How long a name that exists, and its size and times, are believed without asking the grid."""
_WALK_FILES, _WALK_S = 3, 2.0
"""A program that looks at so many files in so long is taken to be walking."""
_PACE_S, _LEAD = 0.25, 6
"""Each sweep asks about six times as many files as were looked at in the last quarter of a second."""
_LEAST_FILES, _MOST_FILES = 16, 512
_WHOLE_BYTES = 512 << 10
"""A larger directory is not read whole. The names to come are known only if a program has listed it."""


class Sighting(NamedTuple, Generic[V]):
    at: float
    """When the grid was asked."""
    value: V


class _Recent(Generic[K, V]):
    """A map that forgets within a second."""

    def __init__(self) -> None:
        self._seen: dict[K, Sighting[V]] = {}

    def get(self, key: K) -> Sighting[V] | None:
        seen = self._seen.get(key)
        return seen if seen and now() - seen.at < FRESH_S else None

    def note(self, key: K, at: float, value: V) -> None:
        if key not in self._seen or self._seen[key].at < at:
            self._seen.pop(key, None)
            self._seen[key] = Sighting(at, value)
        while self._seen and not self.get(oldest := next(iter(self._seen))):
            del self._seen[oldest]


class Place(NamedTuple):
    """Where a walk is in one directory."""

    directory: Cap
    key: str
    listed: list[str]
    """The keys that a program was last given for it, if any."""


@dataclass
class _Sweep:
    files_left: int
    entered: set[Cap]


class Ahead:
    def __init__(self, grid: Grid) -> None:
        self.entries: _Recent[tuple[Cap, str], Entry | None] = _Recent()
        """By directory and key. None marks a name that has changed since, so that no older answer can stand."""
        self.stats: _Recent[Cap, Stat] = _Recent()
        self._grid = grid
        self._asked: _Recent[Cap, None] = _Recent()
        self._listings: _Recent[Cap, list[Entry]] = _Recent()
        self._looked_at: deque[tuple[float, Cap]] = deque(maxlen=_MOST_FILES)
        self._sweeps: Tasks[Cap] = Tasks()

    def note_listing(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        if len(entries) <= _WHOLE_BYTES // 64:
            self._listings.note(directory, asked_at, entries)
            self._note_entries(directory, asked_at, entries)

    def note_look(self, file: Cap) -> None:
        if all(file != self._looked_at[-back][1] for back in range(1, min(len(self._looked_at), _WALK_FILES) + 1)):
            self._looked_at.append((now(), file))

    def sweep(self, trail: Iterable[Place]) -> None:
        """A lookup has had to go to the grid. The trail leads from its directory up to the root."""
        times = [at for at, _ in self._looked_at]
        walking = len(times) - bisect_left(times, now() - _WALK_S) >= _WALK_FILES
        if walking:
            files = _LEAD * (len(times) - bisect_left(times, now() - _PACE_S))
            places = list(trail)
            sweep = _Sweep(min(max(files, _LEAST_FILES), _MOST_FILES), set())
            self._sweeps.start(places[0].directory, self._climb(places, sweep))

    async def close(self) -> None:
        await self._sweeps.close()

    async def _climb(self, places: list[Place], sweep: _Sweep) -> None:
        for place in places:
            await self._enter(place, sweep)

    async def _enter(self, place: Place, sweep: _Sweep) -> None:
        if sweep.files_left <= 0 or place.directory in sweep.entered:
            return
        sweep.entered.add(place.directory)
        jobs: list[Coroutine[Any, Any, None]] = []
        with contextlib.suppress(TenfoldError):
            for entry in await self._entries_after(place, sweep.files_left):
                if not entry.cap or sweep.files_left <= 0:
                    continue
                if entry.cap.directory and entry.owned:
                    sweep.files_left -= 1
                    jobs.append(self._enter(Place(entry.cap, "", []), sweep))
                elif not self._asked.get(entry.cap):
                    sweep.files_left -= 1
                    self._asked.note(entry.cap, now(), None)
                    jobs.append(self._measure(entry.cap))
        await asyncio.gather(*jobs)

    async def _entries_after(self, place: Place, count: int) -> list[Entry]:
        """Programs go in order of the names, or nearly, so those that come before the place go last."""
        cap, directory, asked_at = place.directory, self._grid.directory(place.directory), now()
        if listing := self._listings.get(cap):
            entries = listing.value
        elif (directory.file.last_seen or await directory.file.stat()).size <= _WHOLE_BYTES:
            entries = await directory.entries()
            self.note_listing(cap, asked_at, entries)
            if stat := directory.file.last_seen:
                self.stats.note(cap, asked_at, stat)
        else:
            after = bisect_right(place.listed, place.key)
            entries = list(filter(None, await directory.get_each(place.listed[after : after + count])))
            self._note_entries(cap, asked_at, entries)
        at = bisect_right(entries, place.key, key=lambda entry: fold(entry.name))
        return entries[at:] + entries[:at]

    async def _measure(self, cap: Cap) -> None:
        asked_at = now()
        with contextlib.suppress(TenfoldError):
            self.stats.note(cap, asked_at, await self._grid.file(cap).stat())

    def _note_entries(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        for entry in entries:
            self.entries.note((directory, fold(entry.name)), asked_at, entry)
