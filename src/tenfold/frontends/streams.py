"""Python file objects on grid files. The `io` module adds buffering and text."""

import io
import sys
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

from tenfold.client.api.blocking import File
from tenfold.client.local.positioned import Positioned
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.source import check_size
from tenfold.client.read.readahead import ReadAhead
from tenfold.client.read.snapshot import Stat
from tenfold.errors import BadInputError


class Reader(Positioned):
    """Reads the version that was current when it was opened, whatever is saved later."""

    def __init__(self, file: File, near: tuple[int, int] | None = None) -> None:
        self._stack = ExitStack()
        self._part = memoryview(b"")
        self._part_at = 0
        self._snapshot = self._stack.enter_context(file.snapshot(near))
        self._ahead = ReadAhead(self._snapshot.twin)
        self._stack.callback(self._stop_reading_ahead)

    @property
    def size(self) -> int:
        return self._snapshot.size

    @property
    def stat(self) -> Stat:
        return self._snapshot.stat

    def close(self) -> None:
        self._stack.close()
        super().close()

    def _read(self, length: int | None) -> bytes | memoryview:
        at = self._position
        if length is None:
            return self._snapshot.read(at)
        if not 0 <= at - self._part_at < len(self._part):
            part = self._snapshot.thread.run(lambda: self._ahead.read(at, at + length, by_windows=True))
            self._part, self._part_at = memoryview(part), at
        return self._part[at - self._part_at :][:length]

    def _stop_reading_ahead(self) -> None:
        self._part = memoryview(b"")
        if self._snapshot.thread.usable:
            self._snapshot.thread.loop.call_soon_threadsafe(self._ahead.close)


class Editor(Positioned):
    """Reads and writes the current version in place. Each write is saved before it returns.

    After a write has failed, so does every later one. A buffer on top keeps the bytes and offers them again, at the
    latest on closing. That would apply them twice, or after the program had been told that they were not applied.
    """

    def __init__(self, file: File, *, appending: bool = False) -> None:
        file.cap.write_cap()
        file.expect_edit()
        self._file = file
        self._appending = appending
        self._failure: BaseException | None = None
        size = self.size
        self._position = size if appending else 0

    @property
    def size(self) -> int:
        return self._file.stat().size

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        data = bytes(data)
        if self._failure:
            raise self._failure
        try:
            if self._appending:
                self._position = (self._file.append(data).offset or 0) + len(data)
            else:
                self._file.write(self._position, data)
                self._position += len(data)
        except BaseException as failure:
            self._failure = failure
            raise
        return len(data)

    def truncate(self, size: int | None = None) -> int:
        return self._file.truncate(self._position if size is None else size).size

    def _read(self, length: int | None) -> bytes:
        return self._file.read(self._position, length)


class Replacement(io.BufferedIOBase):
    """Collects a file's whole new content, and hands it to `save` in one piece when it is closed.

    Nothing is saved if it is closed because of an exception. Without `autocommit`, saving waits for `commit`.
    """

    def __init__(self, save: Callable[[IO[bytes]], object], scratch: Path | None, *, autocommit: bool = True) -> None:
        self._save = save
        self._autocommit = autocommit
        self._earlier_exception = sys.exception()
        self._content = scratch_file(scratch)

    def readable(self) -> bool:
        return True

    writable = seekable = readable

    def read(self, size: int | None = -1) -> bytes:
        return self._content.read(-1 if size is None else size)

    read1 = read

    def write(self, data: Any) -> int:
        if self.closed:
            raise ValueError("write to closed file")
        try:
            written = self._content.write(data)
            check_size(self._content.tell())
        except (OSError, BadInputError):
            self.discard()  # Whoever closes it next must not save the part that fitted.
            raise
        return written

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return self._content.seek(offset, whence)

    def truncate(self, size: int | None = None) -> int:
        return self._content.truncate(self.tell() if size is None else size)

    def commit(self) -> None:
        super().close()
        if not self._content.closed:
            with self._content:
                self._content.seek(0)
                self._save(self._content)

    def discard(self) -> None:
        super().close()
        self._content.close()

    def close(self) -> None:
        """fsspec, pandas and text wrappers close a file in the same way whether or not their work failed."""
        failure = sys.exception()
        if failure and failure is not self._earlier_exception and not _is_orderly(failure) and not self.closed:
            self.discard()
            failure.add_note("The tenfold:// file that was being written has not been saved.")
            raise failure  # It is on its way up anyway, unless a handler is closing the file and must not miss this.
        super().close()
        if self._autocommit:
            self.commit()


def _is_orderly(exception: BaseException) -> bool:
    return isinstance(exception, GeneratorExit) or (isinstance(exception, SystemExit) and not exception.code)
