"""The file objects that `open` returns. fsspec's own class cannot edit in place, so most are the `io` module's."""

import atexit
import io
import os
import warnings
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import IO, Any, SupportsIndex
from weakref import WeakSet

from fsspec.spec import AbstractBufferedFile

from tenfold.client.api.blocking import GridPath
from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.local.source import Data
from tenfold.errors import BadInputError, ConflictError
from tenfold.frontends.streams import Editor, Reader, Replacement

READ_BUFFER_BYTES = 4096
WRITE_BUFFER_BYTES = 64 * 1024

_open_streams: WeakSet[io.BufferedIOBase] = WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_open_streams.clear)


class CachedReader(AbstractBufferedFile):  # type: ignore[misc]
    """For callers that choose one of fsspec's caches, as `blockcache::` does."""

    def __init__(self, system: Any, path: str, place: GridPath, caching: dict[str, Any]) -> None:
        self._version, self._caching = VersionReader(system, path, place), caching
        super().__init__(system, path, size=self._version.size, **caching)

    @property
    def version(self) -> str:
        return self._version.version

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen, (self.fs, self.path, self.version, self.tell(), self._caching)

    def _fetch_range(self, start: int, end: int) -> bytes:
        self._version.seek(start)
        return self._version.read(max(0, end - start))

    def close(self) -> None:
        if hasattr(self, "_version"):  # fsspec also closes a file that failed to open.
            self._version.close()
            super().close()


class _Raw(Reader):
    shown = False
    """Whether the program has seen anything of this version."""

    @property
    def size(self) -> int:
        self.shown = True
        return super().size

    def _read(self, length: int | None) -> bytes | memoryview:
        self.shown = True
        return super()._read(length)


class VersionReader(io.BufferedReader):
    """It can be pickled, as Dask does to send it to a worker. The copy reads the same version, from the same place."""

    raw: _Raw

    def __init__(self, system: Any, path: str, place: GridPath) -> None:
        super().__init__(_Raw(place.open()), READ_BUFFER_BYTES)
        self.fs, self.path, self._place = system, path, place

    @property
    def size(self) -> int:
        return self.raw.size

    @property
    def version(self) -> str:
        self.raw.shown = True
        return self.raw.stat.version

    def renew(self) -> bool:
        """Go over to the current version, unless anything of the first has been seen."""
        if self.closed or self.raw.shown or self.tell():
            return False
        first = self.raw
        super().__init__(_Raw(self._place.open()), READ_BUFFER_BYTES)
        first.close()
        return True

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        return _reopen, (self.fs, self.path, self.version, self.tell(), {})


def _reopen(system: Any, path: str, version: str, position: int, caching: dict[str, Any]) -> Any:
    file = system.open(path, "rb", **caching)
    if file.version != version:
        file.close()
        raise ConflictError("the file has changed since it was opened and pickled")
    file.seek(position)
    return file


def open_stream(place: GridPath, mode: str, autocommit: bool, save: Callable[[Data, str], None]) -> io.BufferedIOBase:
    """For writing. `save` takes a whole content, and "create" or "overwrite"."""
    return closed_at_exit(_open(place, "".join(sorted(set(mode) - {"b"}, reverse=True)), autocommit, save))


def closed_at_exit(stream: io.BufferedIOBase) -> io.BufferedIOBase:
    _open_streams.add(stream)
    # Exit handlers run last to first, and this one needs every connection that has been made so far.
    atexit.unregister(_close_all)
    atexit.register(_close_all)
    return stream


def _open(place: GridPath, mode: str, autocommit: bool, save: Callable[[Data, str], None]) -> io.BufferedIOBase:
    if mode in ("w", "w+", "x", "x+"):
        if mode[0] == "x" and place.find():
            raise EntryExistsError(f"{place} already exists")

        def commit(data: IO[bytes]) -> None:
            save(data, "create" if mode[0] == "x" else "overwrite")

        return Replacement(commit, place.twin.grid.folder, autocommit=autocommit)
    if mode not in ("r+", "a", "a+"):
        raise BadInputError(f"{mode!r} is not a mode in which a file can be opened")
    if not autocommit:
        raise BadInputError("a file that is changed in place cannot be part of a transaction")
    if mode != "r+" and not place.find():
        with suppress(FileExistsError):
            save(b"", "create")
    editor = Editor(place.open(), appending=mode != "r+")
    return (io.BufferedWriter if mode == "a" else io.BufferedRandom)(editor, WRITE_BUFFER_BYTES)


def _close_all() -> None:
    """A wrapper may still hold the end of a whole new content, so that must not replace the old."""
    with ExitStack() as closing:  # One that fails does not keep the others from being saved.
        for stream in list(_open_streams):
            closing.callback(stream.close)
            if isinstance(stream, Replacement) and not stream.closed:
                stream.discard()
                warnings.warn("a tenfold:// file was never closed, so it was not saved", RuntimeWarning, stacklevel=1)
