"""A device's index of the names under a directory, which spares a search from reading all its directories again.

Change logs say which of them to read (`client/directory/hints/change_log.py`). A writer tells only the logs on its own
path, so each *entrance* needs one: the top, a link, and any directory whose cap was asked for. What is under one with
no log, or with a gap in it, is read whole. Logs still miss a writer that dies just after its save, or that came by a
cap which nobody asked for. So the index has an age, after which it is made anew.

It holds read caps only, and is sealed under a key that follows from the top's.
"""

import os
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tenfold.base import system
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.hints.change_log import HINT_BYTES
from tenfold.client.directory.location import Location
from tenfold.errors import DeletedError, TenfoldError
from tenfold.format.caps import Cap, ReadCap
from tenfold.format.crypto import tagged_hash
from tenfold.frontends.sync.grid.changes import ChangeLogs, Position

FOLDER = "indexes"
_KEPT_INDEXES = 16
_AT_ONCE = 128


class Name(msgspec.Struct, array_like=True, frozen=True, gc=False):
    name: str
    kind: str
    directory: bytes = b""
    """The body of its read cap."""
    is_entrance: bool = False
    is_link: bool = False

    @classmethod
    def of(cls, entry: Entry) -> "Name":
        if not (entry.cap and entry.cap.directory):
            return cls(entry.name, entry.kind.name.lower())
        is_link = not entry.counted
        return cls(entry.name, "directory", entry.cap.read_cap().body, entry.is_given or is_link, is_link)


class _Stored(msgspec.Struct):
    read_us: int
    """When the reading of the whole tree began."""
    listings: dict[bytes, list[Name]] = {}
    positions: dict[bytes, Position] = {}


class NameIndex:
    def __init__(self, grid: Grid, top: Cap, place: Location | None = None) -> None:
        self._places = {top.read_cap().body: place or grid.path(top)}
        self._grid, self._top, self._body = grid, top, top.read_cap().body
        self._box = SecretBox(tagged_hash("name-index-key", self._body))
        self._file = grid.folder and grid.folder / FOLDER / tagged_hash("name-index", self._body)[:16].hex()
        self._logs = ChangeLogs(grid, top, self._note_hints)
        self._hints: dict[Cap, set[str] | None] = {}
        self._old = self._new = _Stored(0)
        self._errors: dict[bytes, TenfoldError] = {}
        self.age_s: float | None = None
        """Unless every directory has just been read."""

    async def update(self, most_age_s: float) -> None:
        now_us = self._grid.peers.host.wall_us()
        old = self._load()
        self._old = old if old and 0 <= now_us - old.read_us < most_age_s * 10**6 else _Stored(now_us)
        self._new, self._logs.positions = _Stored(self._old.read_us), dict(self._old.positions)
        level: dict[bytes, tuple[Name, frozenset[str] | None]]
        level = {self._body: (Name("", "directory", self._body, is_entrance=True), frozenset())}
        while level:
            found = (pair for below in await each(level.values(), self._visit, _AT_ONCE) for pair in below)
            seen = self._new.listings.keys() | self._errors.keys()
            level = {pair[0].directory: pair for pair in found if pair[0].directory not in seen}
        if self.age_s is None:
            self._new.read_us = now_us
        else:
            self.age_s = (now_us - self._new.read_us) / 10**6
        if self._new != old:
            self._save()

    def names(self) -> Iterator[tuple[str, Name, TenfoldError | None]]:
        """As `ls -r` orders them: each path, and why it could not be entered. A directory is entered once."""
        if error := self._errors.get(self._body):
            raise error
        stack, entered = [(one.name, one) for one in reversed(self._new.listings[self._body])], {self._body}
        while stack:
            path, name = stack.pop()
            yield path, name, None if self._is_dead_link(name) else self._errors.get(name.directory)
            if name.directory and name.directory not in entered:
                entered.add(name.directory)
                stack += [(f"{path}/{one.name}", one) for one in reversed(self._new.listings.get(name.directory, ()))]

    def _is_dead_link(self, name: Name) -> bool:
        return name.is_link and isinstance(self._errors.get(name.directory), DeletedError)

    async def _visit(self, pair: tuple[Name, frozenset[str] | None]) -> list[tuple[Name, frozenset[str] | None]]:
        """A directory comes with the hints of the logs above it, or with None if those may have missed a change."""
        name, hints = pair
        cap = self._top if name.directory == self._body else ReadCap(name.directory, directory=True)
        if name.is_entrance:
            own = await self._read_log(cap)
            hints = None if hints is None or own is None else hints | own
        place = self._places[name.directory]
        old = listing = self._old.listings.get(name.directory)
        if listing is None or hints is None or name.is_entrance or cap.index[:HINT_BYTES].hex() in hints:
            try:
                listing = list(map(Name.of, await place.entries(Entry.for_cap("", cap))))
            except TenfoldError as error:
                self._errors[name.directory] = error
                return []
        else:
            self.age_s = 0
        self._new.listings[name.directory] = listing
        for one in listing:
            if one.directory and one.directory not in self._places:
                self._places[one.directory] = replace(place, names=(*place.names, one.name))
        stayed = {one.directory for one in old or ()}  # What has come from elsewhere may have been under another log.
        return [(one, hints if one.directory in stayed else None) for one in listing if one.directory]

    async def _read_log(self, directory: Cap) -> set[str] | None:
        self._hints[directory] = set()
        try:
            await self._logs.read(directory)
        except TenfoldError:
            return None
        self._new.positions[directory.index] = self._logs.positions[directory.index]
        return self._hints.pop(directory)

    def _note_hints(self, directory: Cap, hints: set[str] | None) -> None:
        self._hints[directory] = hints

    def _load(self) -> _Stored | None:
        with suppress(OSError, CryptoError, ValueError, msgspec.DecodeError):
            if self._file:
                return msgspec.msgpack.decode(self._box.decrypt(self._file.read_bytes()), type=_Stored)
        return None

    def _save(self) -> None:
        """A device's folder may be read-only or full. The next search then reads more."""
        with suppress(OSError):
            if self._file:
                self._file.parent.mkdir(0o700, exist_ok=True)
                descriptor, new = tempfile.mkstemp(dir=self._file.parent)
                with open(descriptor, "wb") as out:
                    out.write(self._box.encrypt(msgspec.msgpack.encode(self._new)))
                system.replace(Path(new), self._file)
                for file in sorted(self._file.parent.iterdir(), key=os.path.getmtime)[:-_KEPT_INDEXES]:
                    file.unlink()
