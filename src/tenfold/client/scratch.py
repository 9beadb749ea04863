"""Nameless local files, for data that may be too large for memory. Small commands never import `tempfile`."""

import os
from pathlib import Path
from typing import IO, TYPE_CHECKING

if TYPE_CHECKING:
    from tempfile import SpooledTemporaryFile

_IN_MEMORY_BYTES = 1 << 20


def scratch_file(folder: Path | None) -> "SpooledTemporaryFile[bytes]":
    """It stays in memory while it is small."""
    from tempfile import SpooledTemporaryFile

    return SpooledTemporaryFile(_IN_MEMORY_BYTES, dir=str(folder) if folder else None)


def disk_file(folder: Path | None) -> IO[bytes]:
    """Unbuffered."""
    from tempfile import TemporaryFile

    return TemporaryFile(dir=folder, buffering=0)


def write_all(descriptor: int, offset: int, data: bytes | memoryview) -> None:
    done = 0
    while done < len(data):
        done += os.pwrite(descriptor, memoryview(data)[done:], offset + done)
