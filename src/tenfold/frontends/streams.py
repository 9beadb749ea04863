"""Python file objects on grid files. The `io` module adds buffering and text."""

import io
import sys
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO, Any, NoReturn, TypeVar

from tenfold.client.api.blocking import File, GridPath
from tenfold.client.local.positioned import Positioned
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.source import check_size
from tenfold.client.read.readahead import ReadAhead
from tenfold.client.read.snapshot import Stat
from tenfold.errors import BadInputError, NotFoundError

R = TypeVar("R")
NEVER_CLOSED = "a tenfold:// file was never closed, so it was not saved"


class Reader(Positioned):
    """Reads the version that was current when it was opened, whatever is saved later."""

    buffer_bytes = 0
    """Those of an `io` buffer on top. That splits a long read in two, which would look like the start of a scan."""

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
            stop = at + length + (self.buffer_bytes if length > self.buffer_bytes else 0)
            part = self._snapshot.thread.run(lambda: self._ahead.read(at, stop, by_windows=True))
            self._part, self._part_at = memoryview(part), at
        return self._part[at - self._part_at :][:length]

    def _stop_reading_ahead(self) -> None:
        self._part = memoryview(b"")
        if self._snapshot.thread.usable:
            self._snapshot.thread.loop.call_soon_threadsafe(self._ahead.close)


def reader_at(place: GridPath, make: Callable[[File], R], file: File | None = None) -> R:
    """Another device's save by renaming may delete the file between finding and reading it."""
    file = file or place.open()
    while True:
        try:
            return make(file)
        except NotFoundError:
            gone, file = file, place.open()
            if file.cap == gone.cap:
                raise


class Editor(Positioned):
    """Reads and writes the current version in place. Each write is saved before it returns.

    After a change has failed, so does every later one. A buffer on top keeps the bytes and offers them again, at the
    latest on closing. That would apply them twice, or after the program had been told that they were not applied.
    """

    def __init__(self, file: File, *, appending: bool = False) -> None:
        self._failure: BaseException | None = None
        file.cap.write_cap()
        file.expect_edit(None if appending else 0)
        self._file = file
        self._appending = appending
        size = self.size
        self._position = size if appending else 0

    @property
    def size(self) -> int:
        return self._file.stat().size

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        data = bytes(data)
        with self._changing():
            if self._appending:
                self._position = (self._file.append(data).offset or 0) + len(data)
            else:
                self._file.write(self._position, data)
                self._position += len(data)
        return len(data)

    def truncate(self, size: int | None = None) -> int:
        with self._changing():
            return self._file.truncate(self._position if size is None else size).size

    def flush(self) -> None:
        if self._failure:
            raise self._failure

    @contextmanager
    def _changing(self) -> Iterator[None]:
        self.flush()
        try:
            yield
        except BaseException as failure:
            self._failure = failure
            raise

    def _read(self, length: int | None) -> bytes:
        return self._file.read(self._position, length)


class Replacement(io.BufferedIOBase):
    """Collects a file's whole new content, and hands it to `save` in one piece when it is closed.

    Nothing is saved if it is closed because of an exception, or only by the garbage collector. From then on, and after
    any other failure, every `commit` raises. Without `autocommit`, saving waits for `commit`.
    """

    def __init__(self, save: Callable[[IO[bytes]], object], scratch: Path | None, *, autocommit: bool = True) -> None:
        self._save = save
        self._autocommit = autocommit
        self._earlier_exception = sys.exception()
        self._failure: BaseException | None = None
        self._content = scratch_file(scratch)

    @property
    def is_whole(self) -> bool:
        return self.closed and not self._failure

    def readable(self) -> bool:
        return True

    writable = seekable = readable

    def read(self, size: int | None = -1) -> bytes:
        return self._content.read(-1 if size is None else size)

    read1 = read

    def write(self, data: Any) -> int:
        if self.closed:
            raise ValueError("write to closed file")
        if self._failure:
            raise self._failure
        try:
            written = self._content.write(data)
            check_size(self._content.tell())
        except (OSError, BadInputError) as failure:
            self._failure = failure  # Whoever closes it next must not save the part that fitted.
            self._content.close()
            raise
        return written

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return self._content.seek(offset, whence)

    def truncate(self, size: int | None = None) -> int:
        return self._content.truncate(self.tell() if size is None else size)

    def commit(self) -> None:
        super().close()
        if self._failure:
            raise self._failure
        if not self._content.closed:
            try:
                with self._content:
                    self._content.seek(0)
                    self._save(self._content)
            except BaseException as failure:
                self._failure = failure
                raise

    def discard(self) -> None:
        super().close()
        if not self._content.closed:
            self._failure = BadInputError("the file's new content has been discarded, and was not saved")
        self._content.close()

    def abandon(self, _: object = None) -> None:
        """The program will never close it. A wrapper from `io` that is being collected calls `_dealloc_warn` first."""
        if not self.closed and hasattr(self, "_content"):
            has_failed = bool(self._failure)
            self.discard()
            if not has_failed:
                warnings.warn(NEVER_CLOSED, RuntimeWarning, stacklevel=1)

    __del__ = _dealloc_warn = abandon

    def __exit__(self, kind: object, failure: BaseException | None, traceback: object) -> None:
        close_after(failure, self.close)

    def close(self) -> None:
        """fsspec, pandas and text wrappers close a file in the same way whether or not their work failed."""
        if self.closed:
            return
        if failure := self._new_failure():
            self.discard()
            refuse_to_save(failure)
        super().close()
        if self._autocommit or self._failure:
            self.commit()

    def _new_failure(self) -> BaseException | None:
        return sys.exception() if is_new_failure(sys.exception(), self._earlier_exception) else None


def close_after(failure: BaseException | None, close: Callable[[], object]) -> None:
    """For an `__exit__`. An `ExitStack` passes on what an inner exit has raised, without being in its handler."""
    if failure is None or failure is sys.exception():
        close()
        return
    try:
        raise failure
    except BaseException:
        close()


def is_new_failure(exception: BaseException | None, earlier: BaseException | None) -> bool:
    """`earlier` is what was being handled when the file was opened."""
    return bool(exception and exception is not earlier and not is_orderly(exception))


def refuse_to_save(failure: BaseException) -> NoReturn:
    failure.add_note("The tenfold:// file that was being written has not been saved.")
    raise failure  # It is on its way up anyway, unless a handler is closing the file and must not miss this.


def is_orderly(exception: BaseException) -> bool:
    return isinstance(exception, GeneratorExit) or (isinstance(exception, SystemExit) and not exception.code)
