"""The caller's bytes, in a form that can be read again if an edit has to be repeated."""

import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path
from typing import IO

from tenfold.base import system
from tenfold.client.local.scratch import scratch_file
from tenfold.errors import BadInputError
from tenfold.format.chunks import CHUNK_BYTES, MAX_FILE_BYTES
from tenfold.net.host import Host
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

Data = bytes | bytearray | memoryview | IO[bytes]
Progress = Callable[[int, int], None]
"""Called with the bytes done and the bytes in all."""

WINDOW_BYTES = MAX_RUN_CHUNKS * CHUNK_BYTES


def check_size(size: int) -> None:
    if size > MAX_FILE_BYTES:
        raise BadInputError(f"a file holds at most {MAX_FILE_BYTES >> 30} GiB")


def windows_of(start: int, stop: int) -> Iterator[tuple[int, int]]:
    """A range of a file as the offsets and lengths of parts that end on window boundaries."""
    while start < stop:
        length = min(stop - start, WINDOW_BYTES - start % WINDOW_BYTES)
        yield start, length
        start += length


class Source:
    def __init__(self, host: Host, content: bytes | IO[bytes], *, owned: bool = False) -> None:
        self._host = host
        self._content = content
        self._owned = owned
        if isinstance(content, bytes):
            self._start, self.size = 0, len(content)
        else:
            self._seeking = threading.Lock()
            self._start = content.tell()
            self.size = max(0, content.seek(0, 2) - self._start)

    @classmethod
    async def of(cls, host: Host, data: Data, scratch: Path | None) -> "Source":
        if isinstance(data, bytes | bytearray | memoryview):
            return cls(host, bytes(data))
        if not hasattr(data, "read") or not isinstance(data.read(0), bytes):
            raise BadInputError("the data must be bytes, or a file opened in binary mode")
        if system.can_seek(data) and _has_length(data):
            return cls(host, data)
        copy = scratch_file(scratch)
        try:
            while part := await host.offload(partial(_read_waiting, data)):
                await host.offload(partial(copy.write, part))
                check_size(copy.tell())
        except BaseException:
            copy.close()
            raise
        copy.seek(0)
        return cls(host, copy, owned=True)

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

    def close(self) -> None:
        if self._owned and not isinstance(self._content, bytes):
            self._content.close()

    def read(self, at: int, length: int) -> bytes:
        """This blocks, unless the content is in memory."""
        if isinstance(self._content, bytes):
            return self._content[at : at + length]
        part = b""
        with self._seeking:
            self._content.seek(self._start + at)
            while len(part) < length:
                more = self._content.read(length - len(part))
                if not more:
                    raise BadInputError("the input became shorter while it was being read")
                part += more
        return part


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
