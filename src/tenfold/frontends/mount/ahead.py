"""Asking ahead of a program that walks a tree, so that `rsync` or `git status` does not wait once for each file.

Only `stat` is answered from what is found here, since it may be a second old anyway. An open, a listing and a name that
seems not to exist need the last save. They go to the grid.
"""

import asyncio
import contextlib
from bisect import bisect_left, bisect_right
from collections import OrderedDict, deque
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass, field
from itertools import count, islice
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
_WALK_STEPS, _WALK_S = 3, 2.0
"""A program that looks at so many files, or lists so many directories, in so long is taken to be walking."""
_PACE_S, _LEAD = 0.25, 6
"""Each sweep asks about six times as many as were looked at in the last quarter of a second."""
_LEAST, _MOST = 16, 512
_MOST_SWEEPS = 16
_PASSED_S = 10.0
_WHOLE_BYTES = 512 << 10
"""A larger directory is not read whole. The names to come are known only if a program has listed it."""


class Sighting(NamedTuple, Generic[V]):
    at: float
    """When the grid was asked."""
    value: V


Subject = tuple[Cap, Cap, str] | Cap


def subject(cap: Cap, directory: Cap, key: str) -> Subject:
    """What a size was heard of. A file's counts only for the name that it had: a temporary file may have been empty."""
    return cap if cap.directory else (cap, directory, key)


class _Recent(Generic[K, V]):
    """A map that forgets."""

    def __init__(self, for_s: float = FRESH_S) -> None:
        self._for_s = for_s
        self._seen: OrderedDict[K, Sighting[V]] = OrderedDict()

    def get(self, key: K) -> Sighting[V] | None:
        seen = self._seen.get(key)
        return seen if seen and now() - seen.at < self._for_s else None

    def __len__(self) -> int:
        self._expire()
        return len(self._seen)

    def drop(self, key: K) -> None:
        self._seen.pop(key, None)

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
    listed: list[str]
    """The keys that a program was last given for it, if any."""


@dataclass
class _Sweep:
    files_left: int
    directories_left: int
    entered: set[Cap] = field(default_factory=set)


class _Pace:
    """How fast programs are going through files, or through directories."""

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
        self.entries: _Recent[tuple[Cap, str], Entry | None] = _Recent()
        """By directory and key. None marks a name that has changed since, so that no older answer can stand."""
        self.stats: _Recent[Subject, Stat] = _Recent()
        self.changed: _Recent[Cap, None] = _Recent()
        """Files with several names that this mount has changed. What was heard of them before is out of date."""
        self._grid = grid
        self._asked: _Recent[Cap, None] = _Recent()
        """The files that have been asked about ahead, and that no program has come to yet."""
        self._passed: _Recent[Cap, None] = _Recent(_PASSED_S)
        self._listings: _Recent[Cap, list[Entry]] = _Recent()
        self._files, self._directories = _Pace(), _Pace()
        self._sweeps: Tasks[int] = Tasks()
        self._numbers = count()

    def note_listing(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        if len(entries) <= _WHOLE_BYTES // 64:
            self._listings.note(directory, asked_at, entries)
            self._note_entries(directory, asked_at, entries)

    def note_look(self, directory: Cap, file: Cap) -> None:
        self._files.note(file)
        self._asked.drop(file)
        for cap in (directory, file):
            self._passed.note(cap, now(), None)

    def sweep_files(self, trail: Iterable[Place]) -> None:
        """A file's size has to be asked for. The trail leads from its directory up to the root."""
        if lead := self._files.lead():
            # More would be a second old before its turn came. Several threads that walk at once share the lead.
            files = max((lead - len(self._asked)) // 2, _LEAST)
            self._start(list(trail), _Sweep(files, max(files // 4, _LEAST)))

    def sweep_directories(self, trail: Iterable[Place]) -> None:
        """The trail's first directory is being listed."""
        places = list(trail)
        self._directories.note(listed := places[0].directory)
        self._passed.note(listed, now(), None)
        if directories := self._directories.lead():
            self._start(places, _Sweep(0, directories))

    async def close(self) -> None:
        await self._sweeps.close()

    def _start(self, places: list[Place], sweep: _Sweep) -> None:
        async def climb() -> None:
            for place in places:
                await self._enter(place, sweep, for_files=for_files)

        for_files = sweep.files_left > 0
        if len(self._sweeps) < _MOST_SWEEPS:
            self._sweeps.start(next(self._numbers), climb())

    async def _enter(self, place: Place, sweep: _Sweep, *, for_files: bool) -> None:
        if place.directory in sweep.entered or not sweep.directories_left or (for_files and not sweep.files_left):
            return
        sweep.entered.add(place.directory)
        sweep.directories_left -= 1
        jobs: list[Coroutine[Any, Any, None]] = []
        with contextlib.suppress(TenfoldError):
            for entry in await self._to_come(place, sweep.files_left):
                if entry.cap and entry.cap.directory:
                    jobs += [self._enter(Place(entry.cap, "", []), sweep, for_files=for_files)] if entry.owned else []
                elif entry.cap and sweep.files_left:
                    named = subject(entry.cap, place.directory, fold(entry.name))
                    if not (self._asked.get(entry.cap) or self.stats.get(named)):
                        sweep.files_left -= 1
                        self._asked.note(entry.cap, now(), None)
                        jobs.append(self._measure(entry.cap, named))
        await asyncio.gather(*jobs)

    async def _to_come(self, place: Place, files: int) -> list[Entry]:
        """Programs go in order of the names, or nearly. Of those before the place, they may want what they skipped."""
        cap, directory, asked_at = place.directory, self._grid.directory(place.directory), now()
        if (listing := self._listings.get(cap)) and asked_at - listing.at < FRESH_S / 2:
            entries = listing.value
        elif (directory.file.last_seen or await directory.file.stat()).size <= _WHOLE_BYTES:
            entries = await directory.entries()
            self.note_listing(cap, asked_at, entries)
            if stat := directory.file.last_seen:
                self.stats.note(cap, asked_at, stat)
        else:
            after = bisect_right(place.listed, place.key)
            entries = list(filter(None, await directory.get_each(place.listed[after : after + files])))
            self._note_entries(cap, asked_at, entries)
        at = bisect_right(entries, place.key, key=lambda entry: fold(entry.name))
        return entries[at:] + [entry for entry in entries[:at] if not (entry.cap and self._passed.get(entry.cap))]

    async def _measure(self, cap: Cap, named: Subject) -> None:
        asked_at = now()
        with contextlib.suppress(TenfoldError):
            self.stats.note(named, asked_at, await self._grid.file(cap).stat())

    def _note_entries(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        for entry in entries:
            self.entries.note((directory, fold(entry.name)), asked_at, entry)
