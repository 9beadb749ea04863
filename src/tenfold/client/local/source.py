"""The caller's bytes, in a form that can be read again if an edit has to be repeated.

A call that fails may be made again with the same file object. So it puts the position back. A pipe has none, and is
refused the second time: it would read as empty.
"""

import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO, Self, cast
from weakref import WeakValueDictionary

from tenfold.base import system
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.steady import Stamp, Steady, changed, is_on_disk
from tenfold.errors import BadInputError
from tenfold.format.chunks import CHUNK_BYTES, MAX_FILE_BYTES
from tenfold.net.host import Host
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

Data = bytes | bytearray | memoryview | IO[bytes]
Progress = Callable[[int, int], None]
"""Called with the bytes done and the bytes in all."""

WINDOW_BYTES = MAX_RUN_CHUNKS * CHUNK_BYTES

_spent: WeakValueDictionary[int, IO[bytes]] = WeakValueDictionary()
"""By `id`: the streams that have given bytes to a call that failed."""
_drained: WeakValueDictionary[int, IO[bytes]] = WeakValueDictionary()
"""Those that have given bytes to any."""


def check_size(size: int) -> None:
    if size > MAX_FILE_BYTES:
        raise BadInputError(f"a file holds at most {MAX_FILE_BYTES >> 30} GiB")


def can_seek(stream: IO[bytes]) -> bool:
    """A mapping and a member of a streamed archive cannot say, and are read once, like a pipe."""
    try:
        return system.can_seek(stream)
    except AttributeError:
        return False


def windows_of(start: int, stop: int) -> Iterator[tuple[int, int]]:
    """A range of a file as the offsets and lengths of parts that end on window boundaries."""
    while start < stop:
        length = min(stop - start, WINDOW_BYTES - start % WINDOW_BYTES)
        yield start, length
        start += length


class Source:
    """As a context, it leaves a file object at its end, or puts it back if the block fails."""

    def __init__(self, host: Host, content: bytes | IO[bytes], put_back: Callable[[], object] | None = None) -> None:
        """With `put_back`, the content is a copy of the caller's stream."""
        self._host = host
        self._content = content
        self._put_back = put_back
        self._closed = False
        self._stamp: Stamp | None = None
        self._steady: Steady | None = None
        if isinstance(content, bytes):
            self._start, self.size = 0, len(content)
        else:
            self._seeking = threading.Lock()
            self._start = content.tell()
            self.size = max(0, content.seek(0, 2) - self._start)

    @classmethod
    async def to_save(cls, host: Host, file: IO[bytes]) -> "Source":
        """Of a seekable file. Reading gives one content or fails, whatever other programs do. See `steady.py`."""
        source = cls(host, file)
        try:
            check_size(source.size)
            await source._watch(file)
        except BaseException:
            await source.close(put_back=True)
            raise
        return source

    @classmethod
    async def of(cls, host: Host, data: Data, scratch: Path | None) -> "Source":
        if isinstance(data, bytes | bytearray | memoryview):
            return cls(host, bytes(data))
        if not hasattr(data, "read") or not isinstance(data.read(0), bytes):
            raise BadInputError("the data must be bytes, or a file opened in binary mode")
        if id(data) in _spent:
            raise BadInputError("an earlier try has read this stream, and it cannot seek; pass bytes or a file")
        start = data.tell() if can_seek(data) else None
        if start is not None and _has_length(data):
            return await cls.to_save(host, data)
        copy, give_up, stamp = scratch_file(scratch), partial(_remember, _spent, data), Stamp(data)
        try:
            while part := await host.offload(partial(_read_waiting, data)):
                await host.offload(partial(copy.write, part))
                check_size(copy.tell())
            stamp.check()
        except BaseException:
            give_up()
            copy.close()
            raise
        if not (is_empty := not copy.tell()):
            _remember(_drained, data)
        copy.seek(0)
        return cls(host, copy, partial(data.seek, start) if start is not None else bool if is_empty else give_up)

    async def _watch(self, file: IO[bytes]) -> None:
        self._stamp = Stamp(file)
        if is_on_disk(file):
            self._steady = await self._host.offload(partial(self._read_through, file))
        size = self._steady.size if self._steady else max(0, file.seek(0, 2) - self._start)
        if size < self.size:
            raise changed(file)
        self.size = size

    def _read_through(self, file: IO[bytes]) -> Steady:
        with self._seeking:
            return Steady(file, partial(self._read_from, file))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, failure: type[BaseException] | None, *_: object) -> None:
        await self.close(put_back=bool(failure))

    async def windows(self, offset: int) -> AsyncIterator[bytes]:
        """The bytes in parts that end on window boundaries, when the first byte is written at `offset`."""
        for start, length in windows_of(offset, offset + self.size):
            yield await self.part(start - offset, length)

    async def part(self, at: int, length: int) -> bytes:
        """Several may be under way at once."""
        read = partial(self.read, at, length)
        return read() if isinstance(self._content, bytes) else await self._host.offload(read)

    async def write_to(self, write: Callable[[int, bytes], Awaitable[None]], offset: int) -> None:
        if isinstance(self._content, bytes) and self.size <= WINDOW_BYTES:
            await write(offset, self._content)
            return
        async for window in self.windows(offset):
            await write(offset, window)
            offset += len(window)

    async def close(self, *, put_back: bool) -> None:
        def leave(file: IO[bytes]) -> None:
            with self._seeking, suppress(OSError, ValueError):  # The caller may have closed it.
                file.seek(self._start + (0 if put_back else self.size))

        self._closed = True
        if isinstance(self._content, bytes):
            return
        if self._put_back:
            self._content.close()
            with suppress(OSError, ValueError):
                if put_back:
                    self._put_back()
        elif self._seeking.locked():  # A read of a cancelled call is still running.
            await self._host.offload(partial(leave, self._content))
        else:
            leave(self._content)

    def read(self, at: int, length: int) -> bytes:
        """This blocks, unless the content is in memory."""
        if isinstance(self._content, bytes):
            return self._content[at : at + length]
        read = partial(self._read_from, self._content)
        with self._seeking:
            part = self._steady.read(read, at, length) if self._steady else read(at, length)
        if len(part) < length:
            raise changed(self._content)
        return part

    def _read_from(self, file: IO[bytes], at: int, length: int) -> bytes:
        if self._closed:
            raise BadInputError("the call that was given this input has ended")
        check_size(at)
        file.seek(self._start + at)
        part = b""
        while len(part) < length and (more := file.read(length - len(part))):
            part += more
        if self._stamp:
            (self._stamp.check_unless_grown if is_on_disk(file) else self._stamp.check)()
        return part


@contextmanager
def putting_back(data: Data) -> Iterator[None]:
    """For a call that can still fail after it has saved the data, as when it gives that a name."""
    stream = cast(IO[bytes], data)
    start = stream.tell() if can_seek(stream) else None
    _drained.pop(id(data), None)
    try:
        yield
    except BaseException:
        if start is not None:
            with suppress(OSError, ValueError):
                stream.seek(start)
        elif id(data) in _drained:
            _remember(_spent, stream)
        raise


def _remember(streams: WeakValueDictionary[int, IO[bytes]], stream: IO[bytes]) -> None:
    with suppress(TypeError):  # Only a class with slots has no weak references.
        streams[id(stream)] = stream


def _read_waiting(stream: IO[bytes]) -> bytes:
    """A stream in non-blocking mode gives None when it has nothing yet, which is not its end."""
    while True:
        part: bytes | None = stream.read(WINDOW_BYTES)
        if part is not None:
            return part
        system.wait_for_input(stream.fileno(), 1)


def _has_length(file: IO[bytes]) -> bool:
    """False for devices and the like, which can seek but whose end says nothing of what reading them gives."""
    start = file.tell()
    try:
        end = file.seek(0, 2)
    except OSError:
        return False
    file.seek(start)
    return end > start
