"""`--stat-age`: answering `stat` from what was heard a little earlier, and asking ahead of a program that calls it.

Without the option nothing here is used, since programs read as much of a file as its `stat` says. With it, `ls -l` and
`git status` no longer wait a round trip for each file. Turn it on where no other device changes what programs here are
reading. See journal/trees-of-small-files.md.

Only a name that exists is answered from here. An open always asks the grid, and so does a listing. Whatever this mount
changes makes it forget all that it has heard, so programs see their own changes at once.
"""

from bisect import bisect_right
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import chain, islice
from typing import NamedTuple

from tenfold.base.tasks import Tasks
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.names import fold
from tenfold.client.read.snapshot import Stat
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.mount.ahead import WHOLE_BYTES, Recent, Sighting
from tenfold.frontends.mount.clock import NEVER, now
from tenfold.frontends.mount.node import KERNEL_S, Node

_STREAK = 4
"""So many lookups with no change between them are taken for the start of more."""
_LEAD, _MOST_LEAD = 4, 128
"""How many are asked about ahead: for each lookup so far, and at most."""
_STRIDE = 8
_DEEPEST = 8


class _Listing(NamedTuple):
    keys: list[str]
    entries: dict[str, Entry]

    def after(self, key: str) -> Iterator[Entry]:
        return (self.entries[self.keys[at]] for at in range(bisect_right(self.keys, key), len(self.keys)))


class Aged:
    def __init__(self, grid: Grid, age_s: float) -> None:
        self._grid, self._age_s = grid, age_s - KERNEL_S
        self._listings: Recent[Cap, _Listing | None] = Recent(self._age_s)
        self._stats: Recent[Cap, Stat | None] = Recent(self._age_s)
        self._asking: Tasks[Cap] = Tasks()
        self._changes = self._streak = 0
        self._changed_at = self._used_at = NEVER

    @property
    def is_on(self) -> bool:
        return self._age_s > 0

    async def close(self) -> None:
        await self._asking.close()

    @contextmanager
    def changing(self) -> Iterator[None]:
        self._changes += 1
        try:
            yield
        finally:
            self._changes, self._changed_at, self._streak = self._changes - 1, now(), 0

    def note_listing(self, directory: Cap, asked_at: float, entries: list[Entry]) -> None:
        if self.is_on:
            by_key = {fold(entry.name): entry for entry in entries}
            self._listings.note(directory, asked_at, _Listing(sorted(by_key), by_key))

    def note_entry(self, directory: Cap, key: str, entry: Entry | None) -> None:
        """No program is told again what one has seen to be wrong."""
        if (listing := self._listing(directory)) and listing.entries.get(key) != entry:
            self._listings.note(directory, now(), None)

    async def entry(self, folder: Node, key: str) -> Sighting[Entry] | None:
        """For a lookup. The entry's `stat` is then most likely at hand too."""
        self._streak, self._used_at = 1 + self._streak * (now() < self._used_at + self._age_s), now()
        if self._streak >= _STREAK and not self._changes:
            for cap in (unlisted := [one.cap for one in folder.upwards() if not self._listing(one.cap)]):
                self._ask(cap)
            for cap in unlisted:
                await self._asking.wait(cap)
            if (entry := self._entry(folder, key)) and entry.value.cap:
                if (is_missing := not self._believed(self._stats.get(entry.value.cap))) or not self._streak % _STRIDE:
                    self._ask_ahead(folder, key, entry.value)
                if is_missing:
                    await self._asking.wait(entry.value.cap)
        return self._entry(folder, key)

    def stat(self, entry: Entry) -> Sighting[Stat] | None:
        seen = self._stats.get(entry.cap) if entry.cap and _is_plain(entry) else None
        return Sighting(seen.at, seen.value) if seen and seen.value and self._believed(seen) else None

    def is_named(self, node: Node) -> bool:
        """Whether its whole path may be believed."""
        steps = ((one, self._entry(one.parent, one.key)) for one in node.upwards() if one.parent)
        return all(one.attached and seen and seen.value == one.entry for one, seen in steps)

    def _entry(self, folder: Node, key: str) -> Sighting[Entry] | None:
        seen = self._listings.get(folder.cap)
        entry = seen and seen.value and seen.value.entries.get(key)
        if seen and entry and self._believed(seen) and seen.at > folder.doubted_at and _is_plain(entry):
            return Sighting(seen.at, entry)
        return None

    def _believed(self, seen: Sighting[Stat | None] | Sighting[_Listing | None] | None) -> bool:
        return bool(seen and seen.at > self._changed_at and not self._changes)

    def _listing(self, directory: Cap) -> _Listing | None:
        return seen.value if (seen := self._listings.get(directory)) and self._believed(seen) else None

    def _ask_ahead(self, folder: Node, key: str, entry: Entry) -> None:
        """`ls` goes on to the names beside this one, and `git` through the whole tree in the order of its paths."""

        def under(top: Entry, depth: int = _DEEPEST) -> Iterator[Entry]:
            yield top
            if depth and top.cap and top.owned and (listing := self._listing(top.cap)):
                for one in listing.after(""):
                    yield from under(one, depth - 1)

        def beside(directory: Node | None, key: str) -> Iterator[Entry]:
            return listing.after(key) if directory and (listing := self._listing(directory.cap)) else iter(())

        lead = min(_LEAD * self._streak, _MOST_LEAD)
        later = chain([entry], beside(folder, key), *(beside(one.parent, one.key) for one in folder.upwards()))
        walk = (one for top in later for one in under(top))
        for one in chain([entry], islice(beside(folder, key), lead), islice(walk, lead)):
            if one.cap and _is_plain(one) and not self._believed(self._stats.get(one.cap)):
                self._ask(one.cap)

    def _ask(self, cap: Cap) -> None:
        async def ask() -> None:
            asked_at, file, stat = now(), self._grid.file(cap), None
            with suppress(TenfoldError):
                if not cap.directory or (file.last_seen or await file.stat()).size > WHOLE_BYTES:
                    stat = await file.stat()
                else:
                    self.note_listing(cap, asked_at, await self._grid.directory(cap).entries())
                    stat = file.last_seen
            self._stats.note(cap, asked_at, stat)

        if not self._believed(self._stats.get(cap)):
            self._asking.start(cap, ask())


def _is_plain(entry: Entry) -> bool:
    """Its file has no other name, through which it may be changed or counted."""
    return entry.state is State.NAMED and not entry.register and (entry.owned or not entry.cap)
