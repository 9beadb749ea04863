"""ZIP archives on the grid.

fsspec finishes an archive at its `close` or when it is collected. Many programs rely on the second, since fsspec makes
the archive for a `zip://name::tenfold://...` address by itself and nothing says which member is the last.
"""

import functools
import io
from typing import IO, Any

from fsspec.core import OpenFile
from fsspec.implementations.zip import ZipFileSystem

from tenfold.frontends.fsspec.caches import leads_to_grid


class Member(io.BufferedIOBase):
    """One that is being written. It holds its archive, which could not be finished if it were collected meanwhile."""

    def __init__(self, file: IO[bytes], archive: ZipFileSystem) -> None:
        self._file, self.archive = file, archive

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self._file.write(data)

    def close(self) -> None:
        try:
            super().close()
            self._file.close()
        finally:
            self.archive = None


def adapt_archives() -> None:
    plain_open, plain_close = ZipFileSystem._open, ZipFileSystem.close

    def open_member(archive: ZipFileSystem, *arguments: Any, **options: Any) -> Any:
        file = plain_open(archive, *arguments, **options)
        return Member(file, archive) if is_on_grid(archive) and file.writable() else file

    @functools.wraps(plain_close)
    def close(archive: ZipFileSystem) -> None:
        """fsspec leaves the file that it has opened to the garbage collector."""
        plain_close(archive)
        if is_on_grid(archive):
            archive.of.close()

    ZipFileSystem._open, ZipFileSystem.close = open_member, close


def is_on_grid(archive: Any) -> bool:
    """Whether this is an archive that was given one of our addresses, perhaps behind a cache, and not an open file."""
    is_archive = issubclass(type(archive), ZipFileSystem) and hasattr(archive, "zip")
    return is_archive and isinstance(archive.of, OpenFile) and leads_to_grid(archive.of.fs)
