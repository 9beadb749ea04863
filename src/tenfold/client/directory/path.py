"""A place on the grid, and everything that can be done there by name."""

from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import IO, TYPE_CHECKING

from tenfold.client.api.file import File
from tenfold.client.directory import moving, removing
from tenfold.client.directory.entry import DEFAULT_MODES, Entry, Kind
from tenfold.client.directory.errors import (
    EntryExistsError,
    IsDirectoryError,
    NoSuchEntryError,
    NotDirectoryError,
    PathError,
)
from tenfold.client.directory.names import split_path
from tenfold.client.directory.table import Table
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.source import Data, Progress
from tenfold.errors import OutcomeUnknownError, TenfoldError
from tenfold.format.caps import Cap, WriteCap

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid


@dataclass(frozen=True)
class Info:
    """An entry together with the current version of its file."""

    entry: Entry
    size: int
    mtime_ns: int
    version: str


@dataclass(frozen=True, repr=False)
class GridPath:
    """A cap or an alias, and the names that lead on from it. Making one sends nothing. Symlinks are never followed."""

    grid: "Grid" = field(compare=False)
    root: Cap | str
    names: tuple[str, ...] = ()

    def __truediv__(self, path: str) -> "GridPath":
        return replace(self, names=split_path(path, self.names))

    def __str__(self) -> str:
        """Safe to show: it never contains the cap."""
        path = "/".join(self.names)
        return f"{self.root}:{path}" if isinstance(self.root, str) else f"CAP/{path}".removesuffix("/")

    def __repr__(self) -> str:
        return f"<GridPath {str(self)!r}>"

    @property
    def name(self) -> str:
        return self.names[-1] if self.names else ""

    @property
    def parent(self) -> "GridPath":
        return replace(self, names=self.names[:-1])

    # ---- Looking ----

    async def entry(self) -> Entry:
        return (await self.trail())[-1]

    async def trail(self) -> list[Entry]:
        """The entries from the root to here."""
        root = self.root if isinstance(self.root, Cap) else await self.grid.aliases.get(self.root)
        trail = [Entry.for_cap("", root)]
        for depth, name in enumerate(self.names):
            entry = await replace(self, names=self.names[:depth])._table_of(trail[-1]).get(name)
            if entry is None:
                raise NoSuchEntryError(f"{replace(self, names=self.names[: depth + 1])} does not exist")
            trail.append(entry)
        return trail

    async def find(self) -> Entry | None:
        """The entry, or None if there is none."""
        try:
            return await self.entry()
        except (NoSuchEntryError, NotDirectoryError):
            return None

    async def cap(self) -> Cap:
        cap = (await self.entry()).cap
        if cap is None:
            raise PathError(f"{self} is a symlink")
        return cap

    async def open(self) -> File:
        """The file here. Unlike `Grid.open`, this refuses a directory."""
        cap = await self.cap()
        if cap.directory:
            raise IsDirectoryError(f"{self} is a directory")
        return self.grid.file(cap)

    async def entries(self) -> list[Entry]:
        """The directory's entries, as of one version, in order of their names."""
        return await (await self._table()).entries()

    async def info(self, entry: Entry | None = None) -> Info:
        """Pass the entry if a listing has already given it."""
        entry = entry or await self.entry()
        if entry.cap is None:
            return Info(entry, len(entry.target.encode()), entry.mtime_ns, "")
        stat = await self.grid.file(entry.cap).stat()
        return Info(entry, stat.size, entry.modified_ns(stat), stat.version)

    async def walk(
        self, on_error: Callable[["GridPath", TenfoldError], None] | None = None
    ) -> AsyncGenerator[tuple["GridPath", Entry]]:
        """This place and all under it, parents first. A directory with several names is entered once.

        One that cannot be read ends the walk, unless `on_error` takes the error.
        """
        stack, entered = [(self, await self.entry())], set()
        while stack:
            path, entry = stack.pop()
            yield path, entry
            if entry.cap and entry.cap.directory and entry.cap.index not in entered:
                entered.add(entry.cap.index)
                try:
                    children = await path._table_of(entry).entries()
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

    # ---- Adding ----

    async def create(
        self,
        data: Data = b"",
        *,
        mode: int | None = None,
        mtime_ns: int | None = None,
        replace: bool = False,
        progress: Progress | None = None,
    ) -> File:
        """A new file, which appears under the name once it is whole."""
        return await self._create(False, data, mode, mtime_ns, replace, progress)

    async def put(self, data: Data, *, progress: Progress | None = None) -> File:
        """Replaces the content of the file here, sending only what changed, or creates the file."""
        try:
            file = await self.open()
        except NoSuchEntryError:
            if not self.names:
                raise
            return await self.create(data, replace=True, progress=progress)
        await file.replace(data, progress=progress)
        return file

    async def mkdir(self, *, mode: int | None = None, parents: bool = False, exist_ok: bool = False) -> Cap:
        found = await (self.find() if self.names else self.entry())
        if found is None:
            if parents:
                await self.parent.mkdir(parents=True, exist_ok=True)
            with suppress(EntryExistsError):
                return (await self._create(True, b"", mode, None, False, None)).cap
            found = await self.entry()
        if not (exist_ok and found.cap and found.cap.directory):
            raise EntryExistsError(f"{self} already exists{', and is not a directory' if exist_ok else ''}")
        return found.cap

    async def symlink(self, target: str, *, mtime_ns: int | None = None, replace: bool = False) -> Entry:
        mtime_ns = self.grid.peers.host.wall_us() * 1000 if mtime_ns is None else mtime_ns
        entry = Entry(self.name, Kind.SYMLINK, DEFAULT_MODES[Kind.SYMLINK], target=target, mtime_ns=mtime_ns)
        await self._free(await self._add(await self._holder(), entry, replace))
        return entry

    async def link(self, source: "GridPath") -> Entry:
        """Gives what is at `source` this name too. Removing either name then leaves the file alone."""
        table = await self._holder()
        entry = Entry.for_cap(self.name, await source.cap())
        moving.displace(await table.get(self.name), entry, replace=False)
        if source.names and isinstance((home := await source.parent._table()).file.cap, WriteCap):
            await home.swap(source.name, moving.disowned)
        await self._add(table, entry, False)
        return entry

    # ---- Changing ----

    async def set_attributes(self, *, mode: int | None = None, mtime_ns: int | None = None) -> Entry:
        """A modification time holds until the file next changes."""
        table = await self._holder()
        changes = {} if mode is None else {"mode": mode}
        if mtime_ns is not None:
            cap = moving.found(await table.get(self.name), self.name).cap
            changes |= {"mtime_ns": mtime_ns, "sequence": (await self.grid.file(cap).stat()).sequence if cap else 0}

        def change(old: Entry | None) -> Entry:
            return moving.found(old, self.name).but(**changes)

        return change(await table.swap(self.name, change))

    async def rename(self, target: "GridPath", *, replace: bool = True, free: bool = True) -> Entry | None:
        """As POSIX `rename`. Returns the entry that lost the target's name. See `remove` for `free`."""
        source, destination = await self._holder(), await target._holder()
        try:
            displaced = await self._move(source, destination, target, replace)
        except EntryExistsError:
            if not replace:
                raise
            await target.remove()  # One directory may take the place of another that is empty.
            displaced = await self._move(source, destination, target, replace)
        if free:
            await self._free(displaced)
        return displaced

    async def remove(self, *, recursive: bool = False, free: bool = True) -> Entry:
        """Removes the entry, and deletes its file if that has no other name. A bare cap's file is always deleted.

        Without `free`, a file outlives its name: delete it later if the returned entry is its `sole_name`.
        """
        if not self.names:
            if isinstance(self.root, str):  # `rm -r home:$UNSET` must not cost a member everything.
                raise PathError(f"{self} is an alias; to delete what it names, remove its cap")
            cap = self.root.write_cap()
            if cap.directory:
                await removing.delete_directory(self.grid, cap, str(self), recursive=recursive)
            else:
                await self.grid.file(cap).delete()
            return Entry.for_cap("", cap)
        table = await self._holder()
        entry = await table.get(self.name)
        if entry and entry.cap and entry.cap.directory:
            if entry.sole_name:
                await removing.delete_directory(self.grid, entry.cap, str(self), recursive=recursive)
            elif not recursive:
                await removing.require_empty(self.grid, entry.cap, str(self))
        removed = await removing.unlink(self.grid, table, [entry], free=free) if entry else []
        if not removed:
            raise NoSuchEntryError(f"{self} does not exist")
        return removed[0]

    # ---- Internals ----

    def _table_of(self, entry: Entry) -> Table:
        if not (entry.cap and entry.cap.directory):
            raise NotDirectoryError(f"{self} is not a directory")
        return Table(self.grid.file(entry.cap))

    async def _table(self) -> Table:
        return self._table_of(await self.entry())

    async def _holder(self) -> Table:
        """The directory that has this name in it, ready to be changed."""
        if not self.names:
            raise PathError("this needs a name inside a directory, such as CAP/name or home:name")
        table = await self.parent._table()
        table.file.cap.write_cap()
        return table

    async def _create(
        self,
        directory: bool,
        data: Data,
        mode: int | None,
        mtime_ns: int | None,
        replace: bool,
        progress: Progress | None,
    ) -> File:
        table = await self._holder()
        file = await self.grid.create(data, progress=progress, directory=directory)
        entry = Entry.for_cap(self.name, file.cap, mode, owned=True)
        if mtime_ns is not None and file.last_seen:
            entry = entry.but(mtime_ns=mtime_ns, sequence=file.last_seen.sequence)
        try:
            displaced = await self._add(table, entry, replace)
        except TenfoldError as error:
            if not isinstance(error, OutcomeUnknownError):
                with suppress(TenfoldError):
                    await file.delete()
            raise
        await self._free(displaced)
        return file

    async def _add(self, table: Table, entry: Entry, replace: bool) -> Entry | None:
        def add(old: Entry | None) -> Entry:
            moving.displace(old, entry, replace=replace)
            return entry

        return moving.displace(await table.swap(self.name, add), entry, replace=replace)

    async def _free(self, displaced: Entry | None) -> None:
        if displaced:
            # The change that was asked for is saved, so it must not be reported as failed.
            with suppress(TenfoldError):
                await removing.delete_file(self.grid, displaced)

    async def _move(self, source: Table, destination: Table, target: "GridPath", replace: bool) -> Entry | None:
        if source.file.cap == destination.file.cap:
            return await moving.move_within(source, self.name, target.name, replace=replace)
        clear_the_way = partial(moving.clear_the_way, self.grid, target.parent.trail, destination)
        token = self.grid.peers.host.random.randrange(1, 1 << 64)
        return await moving.move_between(
            source, self.name, destination, target.name, replace=replace, token=token, clear_the_way=clear_the_way
        )
