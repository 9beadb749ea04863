"""The file objects for reading."""

import io
import os
import re
import threading
from functools import partial
from pathlib import Path
from typing import Any, SupportsIndex

from fsspec.spec import AbstractBufferedFile

from tenfold.client.api.blocking import File, GridPath
from tenfold.errors import ConflictError
from tenfold.frontends.fsspec.datasets import footers_of_dataset
from tenfold.frontends.fsspec.local_copies import open_copy
from tenfold.frontends.fsspec.queries import Queries
from tenfold.frontends.streams import Reader, reader_at

READ_BUFFER_BYTES = 4096
_JSON_START = re.compile(rb'\s*(\[\s*)?\{\s*["}]')


class CachedReader(AbstractBufferedFile):  # type: ignore[misc]
    """For callers that choose one of fsspec's caches."""

    def __init__(self, system: Any, path: str, place: GridPath, caching: dict[str, Any]) -> None:
        self._version, self._caching = VersionReader(system, path, place), caching
        self._turn = threading.Lock()
        """Some caches fetch from several threads."""
        # A cache that is made with a file system at hand fetches blocks by the file's name, past this version.
        super().__init__(None, path, size=self._version.size, **caching)
        self.fs = system

    @property
    def version(self) -> str:
        return self._version.version

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen, (self.fs, self.path, self.version, self.tell(), self._caching)

    def _fetch_range(self, start: int, end: int) -> bytes:
        with self._turn:
            self._version.seek(start)
            return self._version.read(max(0, end - start))

    def close(self) -> None:
        if hasattr(self, "_version"):  # fsspec also closes a file that failed to open.
            self._version.close()
            super().close()


class _Raw(Reader):
    buffer_bytes = READ_BUFFER_BYTES
    shown = False
    """Whether the program has seen anything of this version."""

    @property
    def size(self) -> int:
        self.shown = True
        return super().size

    def _read(self, length: int | None) -> bytes | memoryview:
        self.shown = True
        return super()._read(length)

    def head(self) -> bytes:
        return self._snapshot.read(0, READ_BUFFER_BYTES)


class _Copy(io.FileIO):
    """As `_Raw`, from a cache's local copy. It has a `name` and a `fileno`."""

    shown = True

    def __init__(self, place: Path, file: File) -> None:
        with Reader(file) as version, open_copy(place, version) as copy:
            super().__init__(os.dup(copy.fileno()))
            self.name, self.stat, self.size = copy.name, version.stat, version.size
        self._head = self.read(READ_BUFFER_BYTES)
        self.seek(0)

    def head(self) -> bytes:
        return self._head


class VersionReader(io.BufferedReader):
    """It can be pickled, as Dask does to send it to a worker. The copy reads the same version, from the same place."""

    raw: _Raw | _Copy

    def __init__(self, system: Any, path: str, place: GridPath, local_copy: Path | None = None) -> None:
        raw = reader_at(place, partial(_Copy, local_copy)) if local_copy else reader_at(place, _Raw)
        super().__init__(raw, READ_BUFFER_BYTES)
        self.fs, self.path, self._place = system, path, place
        self._queries: Queries = system.queries
        self.dataset_footers = footers_of_dataset()
        self.opener: int | None = threading.get_ident()
        """Until the first read."""
        self._conflict: ConflictError | None = None
        self._turn = threading.RLock()
        self._sought: dict[int, int] | None = None
        """Once DuckDB has it: by thread, where its next read begins. They all seek and then read, with no lock."""
        self._left_at = 0
        """Where the last `seek` or `read` ended. If `readline` has moved on from there, no seek is pending."""

    @property
    def size(self) -> int:
        return self.raw.size

    @property
    def version(self) -> str:
        self.raw.shown = True
        return self.raw.stat.version

    @property
    def content(self) -> str:
        return self.raw.stat.last_change

    @property
    def is_json(self) -> bool:
        return "json" in self.path.rpartition("/")[2].lower() or bool(_JSON_START.match(self.raw.head()))

    def read(self, size: int | None = -1, /) -> bytes:
        with self._turn:
            self._prepare(None if size is None or size < 0 else size)
            data = super().read(size)
            self._note_read(data)
        return data

    def readinto(self, buffer: Any, /) -> int:
        with self._turn, memoryview(buffer).cast("B") as view:
            self._prepare(len(view))
            count = super().readinto(view)
            self._note_read(view[:count])
        return count

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        if whence == io.SEEK_END and self.opener is not None:
            self._queries.check_end(self)
        with self._turn:
            position = super().seek(offset, whence)
            if self._sought is not None:
                self._sought[threading.get_ident()] = self._left_at = position
        return position

    def _note_read(self, data: bytes | memoryview) -> None:
        self._left_at = self.tell()
        self._queries.note_read(self, self._left_at, data)

    def _prepare(self, length: int | None) -> None:
        if self._sought:
            position = self._sought.pop(threading.get_ident(), None)
            if position is None or self.tell() != self._left_at:
                self._sought.clear()
            else:
                super().seek(position)
        if self._conflict:
            raise self._conflict
        if self.opener is not None:
            try:
                self._queries.check_first_read(self, self.tell(), length)
            except ConflictError as conflict:
                self._conflict = conflict  # Other threads of the query must not read on.
                raise
            self.opener = None

    def renew(self) -> bool:
        """Go over to the current version, unless anything of the first has been seen."""
        if self.closed or self.raw.shown or self.tell():
            return False
        first = self.raw
        super().__init__(reader_at(self._place, _Raw), READ_BUFFER_BYTES)
        first.close()
        self._queries.note_measured(self)
        self._sought = {}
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
