"""Reading a file that a program may be writing.

A file's digest is the hash of each of its blocks. It is read once to find that, and again to send it. If every block is
the same both times, the file held exactly those bytes at a moment between, whatever its timestamps say.
"""

import hashlib
import io
import os
import stat
from collections.abc import Callable
from typing import IO, Any

BLOCK_BYTES = 1 << 20
_HASH_BYTES = hashlib.sha256().digest_size
_READING = os.O_RDONLY | getattr(os, "O_BINARY", 0) | getattr(os, "O_NOFOLLOW", 0)
_NO_WAITING = getattr(os, "O_NONBLOCK", 0)


class ChangedError(OSError):
    """Something is no longer as the plan saw it. The next plan starts from what it is now."""

    def __init__(self, message: str = "it is still changing") -> None:
        super().__init__(message)


def stamp_of(found: os.stat_result) -> str:
    return f"{found.st_size}:{found.st_mtime_ns}:{found.st_ctime_ns}:{found.st_ino}"


def modified_ns(stamp: str) -> int:
    return int(stamp.split(":")[1])


def open_file(place: str, buffering: int = -1) -> IO[bytes]:
    """For reading. Raises `ChangedError` if something else has taken its name, such as a pipe, which would block."""
    try:
        descriptor = os.open(place, _READING | _NO_WAITING)
    except BlockingIOError:  # A file server has a lease on it, and is about to give that up.
        descriptor = os.open(place, _READING)
    if not stat.S_ISREG(os.fstat(descriptor).st_mode):
        os.close(descriptor)
        raise ChangedError
    return open(descriptor, "rb", buffering=buffering)


def digest_of(path: str, size: int) -> bytes:
    """Of the first `size` bytes, so that a file that keeps growing can be sent all the same."""
    with open_file(path) as file:
        blocks = (file.read(min(BLOCK_BYTES, size - at)) for at in range(0, size, BLOCK_BYTES))
        return b"".join(hashlib.sha256(block).digest() for block in blocks)


def digest_of_bytes(data: bytes) -> bytes:
    return b"".join(hashlib.sha256(data[at : at + BLOCK_BYTES]).digest() for at in range(0, len(data), BLOCK_BYTES))


def shares_block(digest: bytes, other: bytes) -> bool:
    places = range(0, min(len(digest), len(other)), _HASH_BYTES)
    return any(digest[at : at + _HASH_BYTES] == other[at : at + _HASH_BYTES] for at in places)


class Checked(io.RawIOBase):
    """The content that had this digest. Reading raises `ChangedError` where the file now has another.

    `check` is called before each block, and may raise too.
    """

    def __init__(self, file: IO[bytes], size: int, digest: bytes, check: Callable[[], None] = lambda: None) -> None:
        self._file, self._size, self._digest, self._check = file, size, digest, check
        self._at = 0
        self._block = -1, b""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def readinto(self, buffer: Any, /) -> int:
        view, done = memoryview(buffer), 0
        while done < len(view) and self._at < self._size:
            number, start = divmod(self._at, BLOCK_BYTES)
            part = memoryview(self._read_block(number))[start : start + len(view) - done]
            view[done : done + len(part)] = part
            done, self._at = done + len(part), self._at + len(part)
        return done

    def _read_block(self, number: int) -> bytes:
        if self._block[0] != number:
            self._check()
            length = min(BLOCK_BYTES, self._size - number * BLOCK_BYTES)
            self._file.seek(number * BLOCK_BYTES)
            block = self._file.read(length)
            if len(block) < length or not self._digest.startswith(hashlib.sha256(block).digest(), number * _HASH_BYTES):
                raise ChangedError
            self._block = number, block
        return self._block[1]
