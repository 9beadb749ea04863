"""A place on the grid, and looking it up. `path.py` adds all that can be changed there.

History and the rules on shares take a `Location`, so they need not import what calls them.
"""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import IO, Protocol, Self, TypeVar

from tenfold.base.waiting import abandon
from tenfold.client.api.file import File
from tenfold.client.directory.aliases import Aliases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.errors import (
    IsDirectoryError,
    NoSuchEntryError,
    NotDirectoryError,
    PathError,
    ReplacedError,
)
from tenfold.client.directory.hints.guesses import Guesses
from tenfold.client.directory.links import to_shares
from tenfold.client.directory.names import split_path
from tenfold.client.directory.renames.origin import OpenedName
from tenfold.client.directory.renames.pointers import lasting_cap
from tenfold.client.directory.session import Session
from tenfold.client.directory.unshare import ancestry
from tenfold.client.local.scratch import scratch_file
from tenfold.errors import DeletedError, NotFoundError, TenfoldError, vouched
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

T = TypeVar("T")
F = TypeVar("F", Entry, File)

_READ_AT_ONCE = 128


async def by_name(find: Callable[[], Awaitable[F]], use: Callable[[F], Awaitable[T]], found: F | None = None) -> T:
    """Runs `use` on what has a name. A file is gone only if the name, looked up afterwards, still has its cap.

    Otherwise it was replaced or has moved to fresh keys, and `use` runs on what has the name then.
    """
    found = found or await find()
    while True:
        try:
            return await use(found)
        except NotFoundError:
            gone, found = found, await find()
            if found.cap == gone.cap:
                raise


class Places(Session, Protocol):
    """A session that also knows the member's aliases and the device's folder."""

    folder: Path | None
    guesses: Guesses

    @property
    def aliases(self) -> Aliases: ...


@dataclass(frozen=True)
class Info:
    """An entry together with the current version of its file."""

    entry: Entry
    size: int
    mtime_ns: int
    version: str
    sequence: int = 0
    last_change: str = ""
    """As `Stat.last_change`."""


@dataclass(frozen=True, repr=False)
class Location:
    """A cap or an alias, and the names that lead on from it. Making one sends nothing. Symlinks are never followed."""

    grid: Places = field(compare=False)
    root: Cap | str
    names: tuple[str, ...] = ()
    pins: tuple[tuple[tuple[str, ...], str], ...] = field(default=(), compare=False)
    """See `pinned`: names from the root, and the mark of what must have them."""

    def __truediv__(self, path: str) -> Self:
        return replace(self, names=split_path(path, self.names))

    def __str__(self) -> str:
        """Safe to show: it never contains the cap."""
        path = "/".join(self.names)
        return f"{self.root}:{path}" if isinstance(self.root, str) else f"CAP/{path}".removesuffix("/")

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {str(self)!r}>"

    @property
    def name(self) -> str:
        return self.names[-1] if self.names else ""

    @property
    def parent(self) -> Self:
        return replace(self, names=self.names[:-1])

    def pinned(self, mark: str) -> Self:
        """This place, for as long as it has the entry with that `Entry.mark`. Paths made from it keep the pin.

        Every lookup through it checks that, and a step works on the caps that its own lookup found. So no step
        reaches something that has taken the name. Only `rename` does not check the last name of its target.
        """
        return replace(self, pins=(*self.pins, (self.names, mark))) if mark else self

    @property
    def pin(self) -> str:
        return dict(self.pins).get(self.names, "")

    # ---- Looking ----

    async def entry(self) -> Entry:
        return (await self.trail())[-1]

    async def row(self) -> Entry:
        """As `entry`, but for an alias it is the alias's own, with all its notes."""
        if isinstance(self.root, str) and not self.names:
            return await self.grid.aliases.entry(self.root)
        return await self.entry()

    async def trail(self) -> list[Entry]:
        """The entries from the root to here."""
        trail = await self.known_trail()
        if len(trail) <= len(self.names):
            raise NoSuchEntryError(f"{self._first(len(trail))} does not exist")
        return trail

    async def known_trail(self) -> list[Entry]:
        """The entries from the root, as far as they exist.

        The directories that the path led through last time are all asked at once. Their answers count only where
        the path still leads through them. One that moves to fresh keys meanwhile is looked for again.
        """
        ended: set[Cap | None] = set()
        while True:
            trail: list[Entry] = []
            try:
                return await self._look_up(trail)
            except DeletedError:
                if not trail or trail[-1].cap in ended or not (trail[-1].counted or isinstance(self.root, str)):
                    raise
                ended.add(trail[-1].cap)

    async def _look_up(self, trail: list[Entry]) -> list[Entry]:
        async def look_up(holder: Directory, name: str) -> Entry | None:
            if answer := asked.pop((holder.cap, name), None):
                with suppress(NotFoundError):  # A new directory may not be made until its own name is looked up.
                    return await answer
            return await holder.get(name)

        grid, known = self.grid, self.grid.guesses
        start = await self._likely_root()
        asked: dict[tuple[Cap, str], asyncio.Task[Entry | None]] = {}
        for name in self.names:
            if not (start and start.directory) or (start, name) in asked:
                break
            asked[start, name] = asyncio.ensure_future(Directory(grid, start).get(name))
            start = await known.get(start, name) if len(asked) < len(self.names) else None
        try:
            root = self.root if isinstance(self.root, Cap) else await grid.aliases.get(self.root)
            trail.append(Entry.for_cap("", root))
            if isinstance(self.root, str):
                known.put(grid.aliases.directory.cap, self.root, root)
            for depth, name in enumerate(self.names):
                holder = self.directory_of(trail[-1], depth)
                if not (entry := await look_up(holder, name)):
                    break
                if entry.grant and not entry.counted and isinstance(self.root, str):
                    entry = await to_shares.led_on(grid.aliases, self.root, trail, entry)
                if entry.cap and entry.cap.directory:
                    known.put(holder.cap, name, entry.cap)
                trail.append(entry)
        finally:
            abandon(asked.values())
        for names, mark in self.pins:
            depth = len(names)
            if self.names[:depth] == names and not (depth < len(trail) and trail[depth].mark == mark):
                raise ReplacedError(names[-1] if names else str(self._first(0)))
        return trail

    async def at_home(self) -> Self | None:
        """The path by which it lives, through no link and no inner alias. None if a link leads out of the member's.

        Only this path shows all that is above it, and so who can reach it. A root that lies in none of the member's
        trees stays as it is.
        """
        trail = await self.trail()
        depth = max((at for at, entry in enumerate(trail) if entry.cap and not entry.counted), default=0)
        start = trail[depth] if depth else await self._first(0).row()
        if start.grant:
            return None if depth else self
        if not (above := await self.grid.aliases.trail_to(self._cap_of(start))):
            return None if depth else self
        return type(self)(self.grid, above[0].name, (*(entry.name for entry in above[1:]), *self.names[depth:]))

    async def holder(self) -> Directory:
        """The directory that has this name in it, ready to be changed."""
        return (await self.way_to_holder())[0]

    async def way_to_holder(self) -> tuple[Directory, list[Entry]]:
        if not self.names:
            raise PathError("this needs a name inside a directory, such as CAP/name or home:name")
        trail = await self.parent.trail()
        holder = self.parent.directory_of(trail[-1])
        holder.cap.write_cap()
        return holder, trail

    def directory_of(self, entry: Entry, depth: int | None = None) -> Directory:
        if not (entry.cap and entry.cap.directory):
            raise NotDirectoryError(f"{self._first(depth)} is not a directory")
        return Directory(self.grid, entry.cap)

    async def find(self) -> Entry | None:
        """The entry, or None if there is none."""
        try:
            return await self.entry()
        except (NoSuchEntryError, NotDirectoryError):
            return None

    async def file(self) -> File:
        """The file or directory here, or whichever file replaces it."""
        return await self._opened(await self.trail())

    async def open(self) -> File:
        """As `file`, but this refuses a directory."""
        trail = await self.trail()
        self._file_of(trail[-1])
        return await self._opened(trail)

    async def expect_edit(self, offset: int | None = 0, length: int = 0) -> None:
        """As `File.expect_edit`, for the file that was here when the device last looked. It waits for no server."""
        if isinstance(self.root, Cap) and not self.names:
            return  # No lookup stands before the edit.
        cap = await self._likely_root()
        for name in self.names:
            cap = await self.grid.guesses.get(cap, name)
        if isinstance(cap, WriteCap) and not cap.directory:
            self.grid.file(cap).expect_edit(offset, length)

    async def using(self, use: Callable[[Entry], Awaitable[T]], entry: Entry | None = None) -> T:
        """`by_name` for this path. Pass the entry if a listing has already given it."""
        return await by_name(self.entry, use, entry)

    async def entries(self, entry: Entry | None = None) -> list[Entry]:
        """The directory's entries, as of one version, in order of their names."""
        return await self.followed(await self.using(lambda found: self.directory_of(found).entries(), entry))

    async def followed(self, entries: list[Entry]) -> list[Entry]:
        """Entries of the directory here, with each link to a named share as a path through it would find it."""
        links = [entry for entry in entries if entry.grant and not entry.counted]
        if not (links and isinstance(self.root, str)):
            return entries
        by_name: dict[str, Entry] = {}
        with suppress(PathError):  # The directory has been moved since it was listed.
            follow = partial(to_shares.led_on, self.grid.aliases, self.root, await self.trail())
            by_name = {link.name: link for link in await each(links, follow)}
        return [by_name.get(entry.name, entry) for entry in entries]

    async def info(self, entry: Entry | None = None) -> Info:
        """Pass the entry if a listing has already given it. The result has the one that was measured."""
        return await self.using(self.measure, entry)

    async def measure(self, entry: Entry) -> Info:
        """This very entry, wherever it is."""
        if entry.cap is None:
            return Info(entry, len(entry.target.encode()), entry.mtime_ns, "")
        try:
            with vouched() if entry.state is State.NEW else nullcontext():
                stat = await self.grid.file(entry.cap).stat()
        except NotFoundError:
            if entry.state is State.NEW:
                return Info(entry, 0, entry.mtime_ns, "")
            raise
        return Info(entry, stat.size, entry.modified_ns(stat), stat.version, stat.sequence, stat.last_change)

    async def walk(
        self, on_error: Callable[[Self, TenfoldError], None] | None = None, *, ahead: bool = False
    ) -> AsyncGenerator[tuple[Self, Entry]]:
        """This place and all under it, parents first. A directory with several names is entered once.

        One that cannot be read ends the walk, unless `on_error` takes the error.
        With `ahead`, all directories are read first, side by side, which is far quicker than each at its turn.
        """
        stack, entered = [(self, top := await self.entry())], set()
        read = await self._read_under(top) if ahead else {}
        while stack:
            path, entry = stack.pop()
            yield path, entry
            if entry.cap and entry.cap.directory and entry.cap.index not in entered:
                entered.add(entry.cap.index)
                try:
                    if isinstance(children := read.pop(entry.cap, None), list):
                        children = await path.followed(children)
                    elif children and not isinstance(children, NotFoundError):
                        raise children
                    else:
                        children = await path.entries(entry)
                except TenfoldError as error:
                    if not on_error:
                        raise
                    on_error(path, error)
                else:
                    stack += [(path / child.name, child) for child in reversed(children)]

    @asynccontextmanager
    async def downloaded(self) -> AsyncIterator[IO[bytes]]:
        """One version of the file here, in a nameless local file that can be given to `put` or `create`."""
        with scratch_file(self.grid.folder) as copy:
            async with aclosing((await self.open()).stream()) as parts:
                async for part in parts:
                    copy.write(part)
            copy.seek(0)
            yield copy

    # ---- Internals ----

    async def _read_under(self, top: Entry) -> dict[Cap, list[Entry] | TenfoldError]:
        async def visit(cap: Cap) -> list[Entry]:
            try:
                read[cap] = entries = await Directory(self.grid, cap).entries()
            except TenfoldError as error:
                read[cap], entries = error, []
            return entries

        read: dict[Cap, list[Entry] | TenfoldError] = {}
        found = [top]
        while level := {one.cap: None for one in found if one.cap and one.cap.directory and one.cap not in read}:
            found = [entry for entries in await each(level, visit, _READ_AT_ONCE) for entry in entries]
        return read

    def _first(self, count: int | None) -> Self:
        return replace(self, names=self.names[:count])

    def _cap_of(self, entry: Entry) -> Cap:
        if entry.cap is None:
            raise PathError(f"{self} is a symlink")
        return entry.cap

    def _file_of(self, entry: Entry) -> File:
        if entry.kind is Kind.DIRECTORY:
            raise IsDirectoryError(f"{self} is a directory")
        return self.grid.file(self._cap_of(entry))

    async def _directory(self) -> Directory:
        return self.directory_of(await self.entry())

    async def _likely_root(self) -> Cap | None:
        if isinstance(self.root, Cap):
            return self.root
        return await self.grid.guesses.get(self.grid.aliases.directory.cap, self.root)

    async def _opened(self, trail: list[Entry]) -> File:
        *above, entry = trail
        file = self.grid.file(await lasting_cap(self.grid, entry) or self._cap_of(entry))
        if not (above or isinstance(self.root, str)):
            return file
        return file.opened_by(OpenedName(trail, self.directory_of) if above else None, partial(self.heir_of, entry))

    async def heir_of(self, old: Entry) -> Cap | None:
        """The cap that this file has now, if it has been moved to fresh keys."""
        with suppress(NotFoundError, PathError):
            now = await replace(self, pins=()).row()
            if now.cap and (now.comes_of(old) or (now.ids and now.name_id == old.name_id)):
                return await lasting_cap(self.grid, now) or now.cap
        return None

    async def anchor(self, cap: Cap) -> Entry:
        """For a program that keeps this directory's cap: a nameless entry by which `directory_after` knows it."""
        return Entry.for_cap("", cap).but(ids=(await self.row()).ids)

    async def directory_after(self, old: Entry) -> Entry | None:
        """The `anchor` of the directory here, if that one has moved to fresh keys, however often, and become this."""

        async def heir(row: Entry) -> Entry | None:
            if not ((cap := row.cap) and cap.directory and old.cap and cap.index != old.cap.index):
                return None
            section = Header.parse((await self.grid.file(cap).stat()).header).section(Tag.ANCESTORS)
            is_heir = row.file_id == old.file_id or ancestry.descends(section, cap, old.cap.index)
            return Entry.for_cap("", cap).but(ids=row.ids) if is_heir else None

        with suppress(NotFoundError, PathError):
            return await by_name(self.row, heir)
        return None

    async def has_fresh_keys(self) -> bool:
        """Whether a directory on the way here has ever been moved to some."""
        with suppress(NotFoundError, PathError):
            above = await replace(self.parent, pins=()).known_trail()
            return any(entry.was for entry in (*above, await self._first(0).row()))
        return False
