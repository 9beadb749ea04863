"""The file objects for writing. Only a real `close` or `commit` saves, and every failure reaches the program."""

import io
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Self

from tenfold.client.api.blocking import GridPath
from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.local.source import Data
from tenfold.errors import BadInputError
from tenfold.frontends.fsspec.archives import check_not_for_archive, check_not_for_zipfile
from tenfold.frontends.streams import Editor, Replacement, close_after

WRITE_BUFFER_BYTES = 64 * 1024


def open_stream(place: GridPath, mode: str, autocommit: bool, save: Callable[[Data, str], None]) -> io.BufferedIOBase:
    """`save` takes a whole content, and "create" or "overwrite"."""
    check_not_for_archive()
    mode = "".join(sorted(set(mode) - {"b"}, reverse=True))
    if mode in ("w", "w+", "x", "x+"):
        if mode[0] == "x" and place.find():
            raise EntryExistsError(f"{place} already exists")
        how = "create" if mode[0] == "x" else "overwrite"
        return _Replacer(lambda data: save(data, how), place.twin.grid.folder, autocommit=autocommit)
    if mode not in ("r+", "a", "a+"):
        raise BadInputError(f"{mode!r} is not a mode in which a file can be opened")
    if not autocommit:
        raise BadInputError("a file that is changed in place cannot be part of a transaction")
    if mode != "r+" and not place.find():
        with suppress(FileExistsError):
            save(b"", "create")
    editor = Editor(place.open()) if mode == "r+" else _AtTheEnd(place.open(), appending=True)
    return (_Appender if mode == "a" else _Updater)(editor, WRITE_BUFFER_BYTES)


class _AtTheEnd(Editor):
    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        check_not_for_zipfile()  # It begins with a seek.
        return super().seek(offset, whence)


class _NotForArchives(io.BufferedIOBase):
    """An archive that is given an open file enters it, and leaves it when it is collected."""

    def __enter__(self) -> Self:
        try:
            check_not_for_archive()
        except BadInputError:
            self.close()  # As after any failure. The archive leaves it even so, which would save it.
            raise
        return super().__enter__()


class _Replacer(_NotForArchives, Replacement):
    pass


class _Flushing(_NotForArchives):
    """`io`'s buffers do not pass `flush` on, and after a failed write they may have nothing left to offer."""

    def flush(self) -> None:
        super().flush()
        self.raw.flush()  # type: ignore[attr-defined]


class _Appender(_Flushing, io.BufferedWriter):
    pass


class _Updater(_Flushing, io.BufferedRandom):
    _written_to = 0

    def write(self, data: Any) -> int:
        """The buffer would join two writes by the bytes that it had read between them, which may be out of date."""
        if self.tell() != self._written_to:
            self.flush()
        count = super().write(data)
        self._written_to = self.tell()
        return count


class Compressing(_NotForArchives):
    """A compressor leaves the file under it open, and so unsaved. This closes both."""

    def __init__(self, compressor: Any, stream: io.BufferedIOBase) -> None:
        self._compressor, self.stream = compressor, stream

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self._compressor.write(data)
        return memoryview(data).nbytes

    def seekable(self) -> bool:
        """A text wrapper begins with a byte order mark only if it can tell that it is at the start."""
        return bool(self._compressor.seekable())

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._compressor.seek(offset, whence))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def flush(self) -> None:
        if not (self._compressor.closed or self.stream.closed):
            self._compressor.flush()
            self.stream.flush()

    def close(self) -> None:
        if not self.closed:
            try:
                self._compressor.close()
            finally:
                super().close()
                self.stream.close()

    def abandon(self, _: object = None) -> None:
        """As `Replacement`'s. Appends are saved, as they would be to a local file."""
        if not isinstance(self.stream, Replacement):
            self.close()
        elif not self.closed:
            with suppress(OSError, ValueError):
                self._compressor.close()
            self.stream.abandon()
            super().close()

    __del__ = _dealloc_warn = abandon

    def __exit__(self, kind: object, failure: BaseException | None, traceback: object) -> None:
        close_after(failure, self.close)


class Text(io.TextIOWrapper):
    def __exit__(self, kind: object, failure: BaseException | None, traceback: object) -> None:
        close_after(failure, self.close)
