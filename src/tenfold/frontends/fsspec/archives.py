"""ZIP archives on the grid.

fsspec finishes an archive at its `close` or when it is collected. Many programs rely on the second, since fsspec makes
the archive for a `zip://name::tenfold://...` address by itself and nothing says which member is the last.
"""

import functools
import io
import threading
from contextlib import suppress
from types import FrameType
from typing import IO, Any

from fsspec.core import OpenFile
from fsspec.implementations.zip import ZipFileSystem

from tenfold.frontends.fsspec.archive_files import ArchiveFile
from tenfold.frontends.fsspec.caches import bypass, leads_to_grid
from tenfold.frontends.streams import is_orderly

_savers: list[threading.Thread] = []


class Member(io.BufferedIOBase):
    """One that is being written. It holds its archive, which could not be finished if it were collected meanwhile."""

    def __init__(self, file: IO[bytes], archive: ZipFileSystem) -> None:
        self._file, self.archive = file, archive
        self._has_failed = False

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self._file.write(data)

    def close(self) -> None:
        archive, self.archive = self.archive, None
        super().close()
        self._file.close()
        if archive is not None and self._has_failed and isinstance(archive.fo, ArchiveFile):
            archive.fo.take_back(archive.zip)

    def __exit__(self, kind: object, failure: BaseException | None, traceback: object) -> None:
        note_end_of_block(self, failure)
        self.close()


class _Text(io.TextIOWrapper):
    def __exit__(self, kind: object, failure: BaseException | None, traceback: object) -> None:
        note_end_of_block(self.buffer, failure)
        self.close()


def note_end_of_block(file: object, failure: BaseException | None) -> None:
    """Only a `with` block shows that a member has failed. A handler may close a whole one, as at the end of input."""
    if type(file) is Member and failure and not is_orderly(failure):
        file._has_failed = True


def adapt_archives() -> None:
    plain_open, plain_close, plain_collect = ZipFileSystem._open, ZipFileSystem.close, ZipFileSystem.__del__

    def open_member(archive: ZipFileSystem, *arguments: Any, **options: Any) -> Any:
        file = plain_open(archive, *arguments, **options)
        return Member(file, archive) if is_on_grid(archive) and file.writable() else file

    @functools.wraps(open_any := ZipFileSystem.open)
    def open_text(archive: ZipFileSystem, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        if mode not in ("w", "wt") or not is_on_grid(archive):
            return open_any(archive, path, mode, *arguments, **options)
        text = {name: options.pop(name) for name in ("encoding", "errors", "newline") if name in options}
        return _Text(open_any(archive, path, "wb", *arguments, **options), **text)

    @functools.wraps(plain_close)
    def close(archive: ZipFileSystem) -> None:
        """fsspec leaves the file that it has opened to the garbage collector."""
        plain_close(archive)
        if is_on_grid(archive):
            archive.of.close()
            if isinstance(archive.fo, ArchiveFile):
                archive.fo.check_saved()

    def collect(archive: ZipFileSystem) -> None:
        if is_on_grid(archive) and isinstance(archive.fo, ArchiveFile):
            finish_late(archive)
        else:
            plain_collect(archive)

    ZipFileSystem._open, ZipFileSystem.close, ZipFileSystem.__del__ = open_member, close, collect
    ZipFileSystem.open = open_text


def open_for(caller: FrameType, opener: OpenFile) -> io.BufferedIOBase | None:
    """The file for an archive, if it is one that is entering the opener.

    Only the frame shows that. A program's first archive is already being made when fsspec imports this package.
    """
    if caller.f_code is not ZipFileSystem.__init__.__code__ or opener.compression:
        return None
    mode = caller.f_locals["mode"]
    if (mode, opener.mode) not in (("w", "wb"), ("a", "r+b")) or not (way := bypass(opener.fs, opener.path)):
        return None
    wait_for_late_saves()
    file: ArchiveFile = way.system.open_archive(way.path, mode == "a", way.drop_copies)
    file.belong_to(opener)
    return file


def finish_late(archive: ZipFileSystem) -> None:
    """For an archive that the program has not closed."""
    if not isinstance(file := archive.fo, ArchiveFile):
        archive.close()
    elif not file.closed:
        archive.zip.close()
        save = file.end_late()
        archive.of.fobjects.clear()
        if file.is_on_own_loop():  # The garbage collector runs on any thread.
            (saver := threading.Thread(target=save, daemon=False)).start()
            _savers.append(saver)
        else:
            save()


def wait_for_late_saves() -> None:
    for saver in list(_savers):
        if saver is not threading.current_thread():
            saver.join()
            with suppress(ValueError):
                _savers.remove(saver)


def is_on_grid(archive: Any) -> bool:
    """Whether this is an archive that was given one of our addresses, perhaps behind a cache, and not an open file."""
    is_archive = issubclass(type(archive), ZipFileSystem) and hasattr(archive, "zip")
    return is_archive and isinstance(archive.of, OpenFile) and leads_to_grid(archive.of.fs)
