"""The two ends of a copy, a local path or a place on the grid, with the same methods."""

import os
import stat
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import cache
from typing import IO, NamedTuple

from tenfold.client.api.file import File
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import FILE_TYPES, Entry, Kind
from tenfold.client.directory.errors import IsDirectoryError, PathError
from tenfold.client.directory.names import clean_name, fold
from tenfold.client.directory.path import GridPath
from tenfold.client.local.source import Progress
from tenfold.frontends.local import open_output, pour

_KINDS = {file_type: kind for kind, file_type in FILE_TYPES.items()}


class Item(NamedTuple):
    kind: Kind
    mode: int
    mtime_ns: int
    size: int
    target: str
    identity: object


@dataclass
class LocalEnd:
    label: str
    named: bool = False
    """The user typed this path, so a symlink here is followed. One that a copy comes across never is."""
    existed: bool = False
    """What was here before the copy keeps its mode, so that nothing private is opened up."""

    @property
    def name(self) -> str:
        name = os.path.basename(self.label.rstrip("/"))
        return "" if name in (".", "..") else name

    async def is_directory(self) -> bool:
        return os.path.isdir(self.label)

    async def item(self) -> Item:
        found = os.stat(self.label, follow_symlinks=self.named)
        kind = _KINDS.get(stat.S_IFMT(found.st_mode))
        if kind is None:
            raise PathError("not a file, a directory or a symlink")
        target = os.readlink(self.label) if kind is Kind.SYMLINK else ""
        return Item(kind, found.st_mode, found.st_mtime_ns, found.st_size, target, (found.st_dev, found.st_ino))

    async def children(self) -> list["LocalEnd"]:
        return [self.child(name) for name in sorted(os.listdir(self.label))]

    def child(self, name: str) -> "LocalEnd":
        return LocalEnd(os.path.join(self.label, name))

    @asynccontextmanager
    async def opened(self) -> AsyncIterator[IO[bytes]]:
        with open(self.label, "rb") as file:
            yield file

    async def make_directory(self, item: Item) -> object:
        self._prepare()
        if not os.path.isdir(self.label):
            os.mkdir(self.label, 0o700)
        return (await self.item()).identity

    async def make_file(self, source: "End", item: Item, progress: Progress) -> None:
        assert isinstance(source, GridEnd)
        self._prepare()
        with open_output(self.label, mode=item.mode & 0o777) as out:
            await pour((await source.file()).stream(progress=progress), out)
        if os.path.isfile(self.label):
            await self.finish(item)

    async def make_symlink(self, item: Item) -> None:
        with suppress(FileNotFoundError):
            os.unlink(self.label)
        os.symlink(item.target, self.label)
        os.utime(self.label, ns=(item.mtime_ns, item.mtime_ns), follow_symlinks=False)

    async def finish(self, item: Item) -> None:
        if not self.existed:
            # Whoever wrote the directory chose this mode, so it gets no set-id bits and obeys the umask.
            os.chmod(self.label, item.mode & 0o777 & ~_umask())
        os.utime(self.label, ns=(item.mtime_ns, item.mtime_ns))

    def _prepare(self) -> None:
        if not self.named and os.path.islink(self.label):
            os.unlink(self.label)
        self.existed = os.path.exists(self.label)


class GridEnd:
    """Remembers what a listing has shown, so that nothing under it is looked up again."""

    def __init__(self, path: GridPath, label: str, entry: Entry | None) -> None:
        self.label = label
        self.name = path.name
        self._path = path
        self._entry = entry
        self._listing: dict[str, Entry] = {}
        self._taken: set[str] = set()

    @classmethod
    async def at(cls, path: GridPath) -> "GridEnd":
        return cls(path, str(path), await (path.find() if path.names else path.entry()))

    async def is_directory(self) -> bool:
        return self._entry is not None and self._entry.kind is Kind.DIRECTORY

    async def item(self) -> Item:
        info = await self._path.info(self._entry)
        entry = info.entry
        return Item(entry.kind, entry.mode, info.mtime_ns, info.size, entry.target, entry.cap and entry.cap.index)

    async def children(self) -> list["GridEnd"]:
        inside = self._resolved()
        return [GridEnd(inside / entry.name, self._under(entry.name), entry) for entry in await inside.entries()]

    async def load(self, names: Iterable[str]) -> None:
        """Looks up the children that are about to be asked for, without listing a directory that may be huge."""
        found = await each(filter(None, names), lambda name: (self._resolved() / name).find())
        self._listing |= {fold(entry.name): entry for entry in found if entry}

    def child(self, name: str) -> "GridEnd":
        key = fold(clean_name(name))
        if key in self._taken:
            raise PathError("another file of this copy has the same name, perhaps in another Unicode form")
        self._taken.add(key)
        return GridEnd(self._resolved() / name, self._under(name), self._listing.get(key))

    async def file(self) -> File:
        return await self._resolved().open()

    @asynccontextmanager
    async def opened(self) -> AsyncIterator[IO[bytes]]:
        async with self._resolved().downloaded() as copy:
            yield copy

    async def make_directory(self, item: Item) -> object:
        if await self.is_directory():
            self._listing = {fold(entry.name): entry for entry in await self._resolved().entries()}
        else:
            self._entry = Entry.for_cap(self.name, await self._path.mkdir(mode=item.mode, exist_ok=True))
        return (await self._resolved().cap()).index

    async def make_file(self, source: "End", item: Item, progress: Progress) -> None:
        if await self.is_directory():
            raise IsDirectoryError(f"{self.label} is a directory")
        async with source.opened() as data:
            if self._entry and self._entry.cap:
                await (await self.file()).replace(data, progress=progress)
                await self.finish(item)
            else:
                await self._path.create(data, mode=item.mode, mtime_ns=item.mtime_ns, replace=True, progress=progress)

    async def make_symlink(self, item: Item) -> None:
        await self._path.symlink(item.target, mtime_ns=item.mtime_ns, replace=True)

    async def finish(self, item: Item) -> None:
        if self.name:
            await self._path.set_attributes(mode=item.mode, mtime_ns=item.mtime_ns)

    def _resolved(self) -> GridPath:
        return self._path.grid.path(self._entry.cap) if self._entry and self._entry.cap else self._path

    def _under(self, name: str) -> str:
        return f"{self.label}{'' if self.label.endswith(':') else '/'}{name}"


End = LocalEnd | GridEnd


@cache
def _umask() -> int:
    mask = os.umask(0o077)
    os.umask(mask)
    return mask
