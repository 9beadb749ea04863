"""Nameless local files, for data that may be too large for memory. Small commands never import `tempfile`.

Plaintext goes in a `ScratchFile`, which encrypts what it puts on disk, under a key that only this process has.
"""

import errno
import io
import os
import threading
import weakref
from contextlib import AbstractContextManager
from pathlib import Path
from typing import IO, Any, cast

from tenfold.client.local.positioned import Positioned
from tenfold.errors import DeviceFullError
from tenfold.format.tree import merge

_BLOCK_BYTES = 16384
"""Each takes a cipher context of its own. With 4 KiB, making those is two thirds of the work."""
_IN_MEMORY_BYTES = 1 << 20
_KEY_BYTES = 64
_ZEROS = bytes(_BLOCK_BYTES)


def scratch_file(folder: Path | None) -> IO[bytes]:
    """A buffered `ScratchFile`."""
    return io.BufferedRandom(ScratchFile(folder))


class DiskFile:
    """Only for ciphertext. Threads may share it, and it is closed with its last reference at the latest."""

    def __init__(self, folder: Path | None) -> None:
        from tempfile import TemporaryFile

        self._file = TemporaryFile(dir=folder, buffering=0)  # noqa: SIM115
        self._position = threading.Lock()
        """Windows has no pread or pwrite."""
        self.close = weakref.finalize(self, self._file.close)
        self.close.atexit = False
        self._pid = os.getpid()
        self._is_discarded = False

    def _turn(self) -> AbstractContextManager[bool]:
        """A forked child shares the file and its position, and flushes its copies of buffers as it ends."""
        if self._pid != os.getpid():
            raise OSError("an open file does not survive a fork; open it again in the new process")
        return self._position

    def read(self, offset: int, length: int) -> bytes:
        with self._turn():
            self._file.seek(offset)
            return self._file.read(length)

    def write(self, offset: int, data: bytes | memoryview) -> None:
        left = memoryview(data)
        with self._turn():
            self._file.seek(offset)
            try:
                while left and not self._is_discarded:
                    left = left[self._file.write(left) :]
            except OSError as error:
                if error.errno in (errno.ENOSPC, errno.EDQUOT):
                    raise DeviceFullError(error.errno, f"cannot use this device's disk: {error.strerror}") from None
                raise

    def discard(self) -> None:
        """Frees its room now. What other threads are still about to write is dropped."""
        self._is_discarded = True
        self.truncate(0)

    def truncate(self, size: int) -> None:
        with self._turn():
            self._file.truncate(size)


class _MemoryBlocks(dict[int, bytes]):
    """Whole blocks by their offsets."""

    def read(self, start: int, stop: int) -> bytes:
        return b"".join([self.get(at, _ZEROS) for at in range(start, stop, _BLOCK_BYTES)])

    def write(self, start: int, blocks: bytes | memoryview) -> None:
        for at in range(0, len(blocks), _BLOCK_BYTES):
            self[start + at] = bytes(blocks[at : at + _BLOCK_BYTES])

    def cut(self, stop: int) -> None:
        for at in [at for at in self if at >= stop]:
            del self[at]

    def has_room(self, start: int, stop: int) -> bool:
        new = sum(at not in self for at in range(start, stop, _BLOCK_BYTES))
        return (len(self) + new) * _BLOCK_BYTES <= _IN_MEMORY_BYTES

    def on_disk(self, folder: Path | None) -> "_DiskBlocks":
        copy = _DiskBlocks(folder)
        try:
            for start, length in merge([(at, _BLOCK_BYTES) for at in self]):
                copy.write(start, self.read(start, start + length))
        except BaseException:
            copy.close()
            raise
        return copy

    def close(self) -> None:
        self.clear()


class _DiskBlocks:
    """Whole blocks at their own offsets in a sparse file. XTS is made for overwriting in place: it has no keystream."""

    def __init__(self, folder: Path | None) -> None:
        from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

        key = algorithms.AES(os.urandom(_KEY_BYTES))

        def cipher(offset: int) -> Cipher[modes.XTS]:
            return Cipher(key, modes.XTS(offset.to_bytes(16, "little")))

        self._cipher = cipher
        self._file = DiskFile(folder)

    def read(self, start: int, stop: int) -> bytes:
        blocks = []
        for first in range(start, stop, _IN_MEMORY_BYTES):
            length = min(stop - first, _IN_MEMORY_BYTES)
            stored = self._file.read(first, length).ljust(length, b"\0")
            for at in range(0, length, _BLOCK_BYTES):
                block = stored[at : at + _BLOCK_BYTES]
                blocks.append(_ZEROS if block == _ZEROS else self._cipher(first + at).decryptor().update(block))
        return b"".join(blocks)

    def write(self, start: int, blocks: bytes | memoryview) -> None:
        offsets = range(0, len(blocks), _BLOCK_BYTES)
        stored = [self._cipher(start + at).encryptor().update(blocks[at : at + _BLOCK_BYTES]) for at in offsets]
        self._file.write(start, b"".join(stored))

    def cut(self, stop: int) -> None:
        self._file.truncate(stop)

    def close(self) -> None:
        self._file.close()


class ScratchFile(Positioned):
    """A sparse file that stays in memory while it holds little. A write that fails leaves its range undefined."""

    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._blocks: _MemoryBlocks | _DiskBlocks = _MemoryBlocks()
        self._size = 0

    @property
    def size(self) -> int:
        return self._size

    def read_at(self, start: int, stop: int) -> bytes:
        self._check_open()
        stop = min(stop, self._size)
        if stop <= start:
            return b""
        first = start - start % _BLOCK_BYTES
        return self._blocks.read(first, stop + -stop % _BLOCK_BYTES)[start - first : stop - first]

    def write_at(self, offset: int, data: bytes | memoryview) -> None:
        self._check_open()
        for at in range(0, len(data), _IN_MEMORY_BYTES):
            self._write_part(offset + at, memoryview(data)[at : at + _IN_MEMORY_BYTES])

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        view = memoryview(data).cast("B")
        self.write_at(self._position, view)
        return len(self._advance(view))

    def truncate(self, size: int | None = None) -> int:
        self._check_open()
        size = self._position if size is None else size
        if size < 0:
            raise ValueError("a file cannot have a negative size")
        if size < self._size:
            stop = size + -size % _BLOCK_BYTES
            if any(tail := self.read_at(size, stop)):
                self.write_at(size, bytes(len(tail)))
            self._blocks.cut(stop)
        self._size = size
        return size

    def rewound(self) -> IO[bytes]:
        self.seek(0)
        return cast(IO[bytes], self)

    def close(self) -> None:
        super().close()
        self._blocks.close()

    def _read(self, length: int | None) -> bytes:
        return self.read_at(self._position, self._size if length is None else self._position + length)

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError("I/O operation on closed file")

    def _write_part(self, offset: int, part: memoryview) -> None:
        end = offset + len(part)
        start, stop = offset - offset % _BLOCK_BYTES, end + -end % _BLOCK_BYTES
        blocks: bytes | memoryview = part
        if (start, stop) != (offset, end):
            before = self.read_at(start, offset).ljust(offset - start, b"\0")
            blocks = b"".join([before, part, self.read_at(end, stop).ljust(stop - end, b"\0")])
        if isinstance(self._blocks, _MemoryBlocks) and not self._blocks.has_room(start, stop):
            self._blocks = self._blocks.on_disk(self._folder)
        self._blocks.write(start, blocks)
        self._size = max(self._size, end)
