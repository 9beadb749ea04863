"""The file objects that `open` returns. fsspec's own class cannot edit in place, so most are the `io` module's."""

import atexit
import io
import os
import warnings
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import IO, Any, cast
from weakref import WeakSet

from fsspec.spec import AbstractBufferedFile

from tenfold.client.api.blocking import GridPath
from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.local.source import Data
from tenfold.errors import BadInputError
from tenfold.frontends.streams import Editor, Reader, Replacement

READ_BUFFER_BYTES = 4096
WRITE_BUFFER_BYTES = 64 * 1024

_open_streams: WeakSet[io.BufferedIOBase] = WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_open_streams.clear)


class CachedReader(AbstractBufferedFile):  # type: ignore[misc]
    """For callers that choose one of fsspec's caches, as `blockcache::` does."""

    def __init__(self, system: Any, path: str, place: GridPath, **options: Any) -> None:
        self._version = io.BufferedReader(reader := Reader(place.open()))
        super().__init__(system, path, size=reader.size, **options)

    def _fetch_range(self, start: int, end: int) -> bytes:
        self._version.seek(start)
        return self._version.read(max(0, end - start))

    def close(self) -> None:
        if hasattr(self, "_version"):  # fsspec also closes a file that failed to open.
            self._version.close()
            super().close()


class _SizedReader(io.BufferedReader):
    @property
    def size(self) -> int:
        return cast(Reader, self.raw).size


def open_stream(place: GridPath, mode: str, autocommit: bool, save: Callable[[Data, str], None]) -> io.BufferedIOBase:
    """`save` takes a whole content, and "create" or "overwrite"."""
    stream = _open(place, "".join(sorted(set(mode) - {"b"}, reverse=True)), autocommit, save)
    _open_streams.add(stream)
    # Exit handlers run last to first, and this one needs every connection that has been made so far.
    atexit.unregister(_close_all)
    atexit.register(_close_all)
    return stream


def _open(place: GridPath, mode: str, autocommit: bool, save: Callable[[Data, str], None]) -> io.BufferedIOBase:
    if mode == "r":
        return _SizedReader(Reader(place.open()), READ_BUFFER_BYTES)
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
