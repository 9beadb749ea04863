"""Reading a local file for a save while another program may be writing it.

A save takes many reads. If the file changed between two of them, it would get the start of one content and the end of
the next. So each read ends with a look at the file's size and time, and fails if they have changed.

They do not show every change: not a write through a mapping, nor one within a tick of the disk's clock. So the file is
also read through once beforehand, and each part must be the same when it is read again. If all are, the file held
exactly those bytes when that first reading ended. The writer is no adversary, so a checksum is enough.
"""

import io
import os
import stat
import zlib
from collections.abc import Callable
from contextlib import suppress
from tempfile import SpooledTemporaryFile
from typing import IO

from tenfold.errors import BadInputError

Read = Callable[[int, int], bytes]
"""Takes an offset and a length, and gives exactly those bytes."""

_BLOCK_BYTES = 1 << 20
_KEPT_BLOCKS = 2


def changed(file: IO[bytes]) -> BadInputError:
    name = getattr(file, "name", None)
    subject = repr(os.fspath(name)) if isinstance(name, str | os.PathLike) else "the input"
    return BadInputError(f"{subject} changed while it was being read")


class Stamp:
    """The size and time of the local file under a stream, if there is one.

    The time of the inode is left out. It also changes when another file takes the name, which harms no reader.
    """

    def __init__(self, stream: IO[bytes]) -> None:
        self._stream = stream
        self._first = self._now()

    def check(self) -> None:
        if self._first and self._now() != self._first:
            raise changed(self._stream)

    def _now(self) -> tuple[int, int] | None:
        if not isinstance(self._stream, SpooledTemporaryFile):  # Asking would move its content to the disk.
            with suppress(AttributeError, NotImplementedError, OSError, TypeError, ValueError):
                if stat.S_ISREG((found := os.fstat(self._stream.fileno())).st_mode):
                    return found.st_size, found.st_mtime_ns
        return None


def is_on_disk(file: IO[bytes]) -> bool:
    """Whether its bytes come straight from the system. Reading any other twice might mean decompressing or fetching."""
    return isinstance(getattr(file, "raw", file), io.FileIO)


class Steady:
    """Reads give the bytes of the first reading, or fail. One thread may use it at a time."""

    def __init__(self, file: IO[bytes], read: Read, size: int) -> None:
        self._file, self._size = file, size
        self._checksums = [zlib.crc32(self._fetch(read, at)) for at in range(0, size, _BLOCK_BYTES)]
        self._kept: dict[int, bytes] = {}
        """By offset, the blocks that were checked last, since a read may want only a little of one."""

    def read(self, read: Read, start: int, length: int) -> bytes:
        blocks = range(start - start % _BLOCK_BYTES, start + length, _BLOCK_BYTES) if length else ()
        return b"".join([self._block(read, at)[max(0, start - at) : start + length - at] for at in blocks])

    def _block(self, read: Read, at: int) -> bytes:
        if at not in self._kept:
            if zlib.crc32(block := self._fetch(read, at)) != self._checksums[at // _BLOCK_BYTES]:
                raise changed(self._file)
            if len(self._kept) == _KEPT_BLOCKS:
                del self._kept[next(iter(self._kept))]
            self._kept[at] = block
        return self._kept[at]

    def _fetch(self, read: Read, at: int) -> bytes:
        return read(at, min(_BLOCK_BYTES, self._size - at))
