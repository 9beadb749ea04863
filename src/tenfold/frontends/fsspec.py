"""`tenfold://CAP/path` and `tenfold://alias:path` for pandas, Dask, Jupyter and whatever else speaks fsspec.

fsspec derives the blocking methods, and the operations on many files at once, from the coroutines here. As on an
object store, writing a file makes the directories above it.
"""

import asyncio
import atexit
import functools
import io
import os
import warnings
from collections.abc import Callable, Coroutine
from contextlib import suppress
from datetime import UTC, datetime
from itertools import groupby
from typing import IO, Any, TypeVar, cast
from weakref import WeakSet

from fsspec.asyn import AsyncFileSystem, sync
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.utils import stringify_path

from tenfold.client.api.blocking import connect_blocking
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError, NotDirectoryError
from tenfold.client.directory.names import parse_location
from tenfold.client.directory.path import GridPath
from tenfold.client.local.source import Data, Progress
from tenfold.errors import BadInputError, NotFoundError
from tenfold.frontends.local import open_output, pour
from tenfold.frontends.streams import Editor, Reader, Replacement
from tenfold.peers.peers import DEFAULT_TIMEOUT_S

Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any]])

TYPES = {Kind.FILE: "file", Kind.DIRECTORY: "directory", Kind.SYMLINK: "link"}
READ_BUFFER_BYTES = 4096
WRITE_BUFFER_BYTES = 64 * 1024
FILES_AT_ONCE = 16


def _operation(method: Method) -> Method:
    """Runs on the connection's loop, whichever loop awaits it, and makes a deleted file a `FileNotFoundError`."""

    @functools.wraps(method)
    async def call(self: "TenfoldFileSystem", /, *arguments: Any, **options: Any) -> Any:
        running, loop = method(self, *arguments, **options), self.grid.thread.loop
        try:
            if asyncio.get_running_loop() is loop:
                return await running
            return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(running, loop))
        except NotFoundError as error:
            raise NoSuchEntryError(str(error)) from None

    return cast(Method, call)


class TenfoldFileSystem(AsyncFileSystem):  # type: ignore[misc]
    """`home` is the device folder. It defaults to $TENFOLD_HOME, or ~/.tenfold."""

    protocol = "tenfold"

    def __init__(self, home: str | None = None, timeout_s: float = DEFAULT_TIMEOUT_S, **options: Any) -> None:
        self.grid = connect_blocking(home, timeout_s=timeout_s)
        self._streams: WeakSet[io.BufferedIOBase] = WeakSet()
        atexit.register(self._at_exit)
        super().__init__(**{"batch_size": FILES_AT_ONCE} | options | {"loop": self.grid.thread.loop})

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """One spelling for each place, with a slash after an alias, because fsspec splits paths at slashes."""
        if isinstance(path, list):
            return [cls._strip_protocol(one) for one in path]
        if not (text := stringify_path(path).removeprefix("tenfold://").lstrip("/")):
            return ""
        root, names = parse_location(text)
        return "/".join([f"{root}:" if isinstance(root, str) else str(root), *names])

    def _at(self, path: str) -> GridPath:
        return self.grid.twin.path(self._strip_protocol(path))

    # ---- Looking ----

    @_operation
    async def _info(self, path: str, **_: Any) -> dict[str, Any]:
        place = self._at(path)
        if not (entry := await place.find()):
            raise NoSuchEntryError(f"{place} does not exist")
        return await _describe(self._strip_protocol(path), place, entry)

    async def _isfile(self, path: str) -> bool:
        """fsspec's own would answer False when the grid is unavailable."""
        try:
            return bool((await self._info(path))["type"] == "file")
        except FileNotFoundError:
            return False

    @_operation
    async def _ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        path, place = self._strip_protocol(path), self._at(path)
        trail = await place.trail()
        if (cap := trail[-1].cap) is None or not cap.directory:
            return [await _describe(path, place, trail[-1]) if detail else path]
        entries = await place.grid.path(cap).entries()
        if not detail:
            return [f"{path}/{entry.name}" for entry in entries]

        above = {entry.cap.index for entry in trail if entry.cap}

        async def describe(entry: Entry) -> dict[str, Any]:
            name = f"{path}/{entry.name}"
            # A link to a deleted file must not hide the others, and one to a directory above would be walked for ever.
            if not (entry.cap and entry.cap.directory and entry.cap.index in above):
                with suppress(NotFoundError):
                    return await _describe(name, place, entry)
            return {"name": name, "size": 0, "type": "link"}

        return await each(entries, describe)

    async def _expand_path(self, *arguments: Any, **options: Any) -> list[str]:
        """fsspec's own error would show the cap."""
        try:
            return cast(list[str], await super()._expand_path(*arguments, **options))
        except FileNotFoundError:
            raise NoSuchEntryError("nothing matches the path") from None

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], UTC)

    # ---- Whole files ----

    @_operation
    async def _cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        file = await self._at(path).open()
        start = start or 0
        if start >= 0 and (end or 0) >= 0:
            return await file.read(start, None if end is None else max(0, end - start))
        async with file.snapshot() as snapshot:
            span = range(snapshot.size)[start:end]
            return await snapshot.read(span.start, len(span))

    @_operation
    async def _pipe_file(
        self, path: str, value: Data, mode: str = "overwrite", progress: Progress | None = None, **_: Any
    ) -> None:
        place = await self._with_parents(path)
        await (place.create if mode == "create" else place.put)(value, progress=progress)

    @_operation
    async def _put_file(
        self, lpath: str, rpath: str, mode: str = "overwrite", callback: Any = DEFAULT_CALLBACK, **_: Any
    ) -> None:
        if os.path.isdir(lpath):
            await self._makedirs(rpath, exist_ok=True)
            return
        with open(lpath, "rb") as data:
            await self._pipe_file(rpath, data, mode, _progress(callback))

    @_operation
    async def _get_file(self, rpath: str, lpath: str, callback: Any = DEFAULT_CALLBACK, **_: Any) -> None:
        cap = await self._at(rpath).cap()
        if cap.directory:
            os.makedirs(lpath, exist_ok=True)
            return
        with open_output(os.path.abspath(lpath)) as out:
            await pour(self.grid.twin.file(cap).stream(progress=_progress(callback)), out)

    @_operation
    async def _cp_file(self, path1: str, path2: str, **_: Any) -> None:
        entry = await self._at(path1).entry()
        if entry.cap is None:
            await (await self._with_parents(path2)).symlink(entry.target, replace=True)
        elif entry.cap.directory:
            await self._makedirs(path2, exist_ok=True)
        else:
            async with self.grid.twin.path(entry.cap).downloaded() as data:
                await self._pipe_file(path2, data)

    # ---- Arranging ----

    @_operation
    async def _mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        await self._at(path).mkdir(parents=create_parents)

    @_operation
    async def _makedirs(self, path: str, exist_ok: bool = False) -> None:
        if self._strip_protocol(path):  # fsspec asks for the parent of a bare cap too.
            await self._at(path).mkdir(parents=True, exist_ok=exist_ok)

    @_operation
    async def _rmdir(self, path: str) -> None:
        if (await self._info(path))["type"] != "directory":
            raise NotDirectoryError(f"{self._at(path)} is not a directory")
        await self._rm_file(path)

    def rmdir(self, path: str) -> None:
        sync(self.loop, self._rmdir, path)

    @_operation
    async def _rm_file(self, path: str, recursive: bool = False, **_: Any) -> None:
        await self._at(path).remove(recursive=recursive)

    @_operation
    async def _rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """fsspec's own would walk into a linked directory, and delete files that have their names elsewhere."""
        if maxdepth is not None:
            raise BadInputError("rm takes no maxdepth; name the files with a pattern")
        by_depth = sorted(await self._expand_path(path), key=lambda one: -one.count("/"))
        for _depth, paths in groupby(by_depth, lambda one: one.count("/")):
            await each(paths, lambda one: self._rm_file(one, recursive))

    @_operation
    async def _mv_file(self, path1: str, path2: str) -> None:
        """A rename: nothing is copied, and the file keeps its cap."""
        await self._at(path1).rename(await self._with_parents(path2))

    def mv(self, path1: str | list[str], path2: str | list[str], **_: Any) -> None:
        if isinstance(path2, list):
            pairs = list(zip(path1, path2, strict=True))
        else:
            sources = self.expand_path(path1)
            inside = len(sources) > 1 or path2.endswith("/") or self.isdir(path2)
            if sources == [self._strip_protocol(path2)]:
                return
            pairs = [(one, f"{path2}/{self._at(one).name}" if inside else path2) for one in sources]
        sync(self.loop, each, pairs, lambda pair: self._mv_file(*pair))

    async def _with_parents(self, path: str) -> GridPath:
        place = self._at(path)
        if len(place.names) > 1:
            await place.parent.mkdir(parents=True, exist_ok=True)
        return place

    # ---- File objects ----

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **_: Any) -> io.BufferedIOBase:
        try:
            stream = self._open_stream(path, "".join(sorted(set(mode) - {"b"}, reverse=True)), autocommit)
        except NotFoundError as error:
            raise NoSuchEntryError(str(error)) from None
        self._streams.add(stream)
        return stream

    def _at_exit(self) -> None:
        """A wrapper may still hold the end of a whole new content, so that must not replace the old."""
        for stream in list(self._streams) if self.grid.thread.usable else ():
            if isinstance(stream, Replacement) and not stream.closed:
                stream.discard()
                warnings.warn("a tenfold:// file was never closed, so it was not saved", RuntimeWarning, stacklevel=1)
            stream.close()

    def _open_stream(self, path: str, mode: str, autocommit: bool) -> io.BufferedIOBase:
        place = self.grid.path(path)
        if mode == "r":
            return _SizedReader(Reader(place.open()), READ_BUFFER_BYTES)
        if mode in ("w", "w+", "x", "x+"):
            if mode[0] == "x" and place.find():
                raise EntryExistsError(f"{place} already exists")

            def save(data: IO[bytes]) -> None:
                self.pipe_file(path, data, mode="create" if mode[0] == "x" else "overwrite")

            return Replacement(save, self.grid.twin.folder, autocommit=autocommit)
        if mode not in ("r+", "a", "a+"):
            raise BadInputError(f"{mode!r} is not a mode in which a file can be opened")
        if not autocommit:
            raise BadInputError("a file that is changed in place cannot be part of a transaction")
        if mode != "r+" and not place.find():
            with suppress(FileExistsError):
                self.pipe_file(path, b"", mode="create")
        editor = Editor(place.open(), appending=mode != "r+")
        return (io.BufferedWriter if mode == "a" else io.BufferedRandom)(editor, WRITE_BUFFER_BYTES)


class _SizedReader(io.BufferedReader):
    @property
    def size(self) -> int:
        return cast(Reader, self.raw).size


async def _describe(name: str, place: GridPath, entry: Entry) -> dict[str, Any]:
    info = await place.info(entry)
    size = 0 if entry.kind is Kind.DIRECTORY else info.size
    fields = {"name": name, "size": size, "type": TYPES[entry.kind], "mode": entry.mode, "mtime": info.mtime_ns / 1e9}
    return fields | ({"version": info.version} if entry.cap else {"destination": entry.target})


def _progress(callback: Any) -> Progress:
    def progress(done_bytes: int, total_bytes: int) -> None:
        callback.set_size(total_bytes)
        callback.absolute_update(done_bytes)

    return progress
