"""Reading a local file for a save while another program may be writing it.

A save takes many reads. If the file changed between two of them, it would get the start of one content and the end of
the next. So the file is first read to its end, and each part must be the same when it is read again. If all are, the
file held exactly those bytes when the first reading ended. What is appended later, as to a log, does not alter that.

A file's times cannot take the place of this: they show neither a write through a mapping, nor one within a tick of the
disk's clock. But they do show a writer that was halfway through the file at that moment. So each read also fails if the
size or time has changed, unless the file has grown.
"""

import io
import os
import stat
import sys
from collections.abc import Callable
from contextlib import suppress
from time import sleep
from typing import IO, NamedTuple

from cryptography.hazmat.primitives.poly1305 import Poly1305

from tenfold.errors import BadInputError

Read = Callable[[int, int], bytes]
"""Takes an offset and a length, and gives fewer bytes only if it has met the end."""

_BLOCK_BYTES = 1 << 20
_KEPT_BLOCKS = 2
_APPEND_S = 0.1
"""An append sets the time first, and has this long to set the size. A slower one gets its file refused."""


def changed(file: IO[bytes]) -> BadInputError:
    name = getattr(file, "name", None)
    subject = repr(os.fspath(name)) if isinstance(name, str | os.PathLike) else "the input"
    return BadInputError(f"{subject} changed while it was being read")


class _Seen(NamedTuple):
    size: int
    mtime_ns: int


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

    def check_unless_grown(self) -> None:
        if self._is_rewritten():
            sleep(_APPEND_S)
            if self._is_rewritten():
                raise changed(self._stream)

    def _is_rewritten(self) -> bool:
        first, now = self._first, self._now()
        return bool(first and now and now != first and now.size <= first.size)

    def _now(self) -> _Seen | None:
        if not _is_spooled(self._stream):  # Asking would move its content to the disk.
            with suppress(AttributeError, NotImplementedError, OSError, TypeError, ValueError):
                if stat.S_ISREG((found := os.fstat(self._stream.fileno())).st_mode):
                    return _Seen(found.st_size, found.st_mtime_ns)
        return None


def _is_spooled(stream: IO[bytes]) -> bool:
    """Nothing is, until someone has imported `tempfile`, which small commands do without."""
    return isinstance(stream, getattr(sys.modules.get("tempfile"), "SpooledTemporaryFile", ()))


def is_on_disk(file: IO[bytes]) -> bool:
    """Whether its bytes come straight from the system. Reading any other twice might mean decompressing or fetching."""
    return isinstance(getattr(file, "raw", file), io.FileIO)


class Steady:
    """Reads give the bytes of the first reading, or fail. One thread may use it at a time."""

    def __init__(self, file: IO[bytes], read: Read) -> None:
        self._file, self._key, self.size = file, os.urandom(32), 0
        self._hashes: list[bytes] = []
        while self.size % _BLOCK_BYTES == 0 and (block := read(self.size, _BLOCK_BYTES)):
            self._hashes.append(self._hash(block))
            self.size += len(block)
        self._kept: dict[int, bytes] = {}
        """By offset, the blocks that were checked last, since a read may want only a little of one."""

    def read(self, read: Read, start: int, length: int) -> bytes:
        blocks = range(start - start % _BLOCK_BYTES, start + length, _BLOCK_BYTES) if length else ()
        return b"".join([self._block(read, at)[max(0, start - at) : start + length - at] for at in blocks])

    def _block(self, read: Read, at: int) -> bytes:
        if at not in self._kept:
            block = read(at, min(_BLOCK_BYTES, self.size - at))
            if self._hash(block) != self._hashes[at // _BLOCK_BYTES]:
                raise changed(self._file)
            if len(self._kept) == _KEPT_BLOCKS:
                del self._kept[next(iter(self._kept))]
            self._kept[at] = block
        return self._kept[at]

    def _hash(self, block: bytes) -> bytes:
        """A CRC is blind to pages that end with their own. No hash leaves the process, so one key serves for all."""
        return Poly1305.generate_tag(self._key, block)
