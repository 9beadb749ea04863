"""Nameless local files, for data that may be too large for memory."""

import os
import tempfile
from pathlib import Path

_IN_MEMORY_BYTES = 1 << 20


def scratch_file(folder: Path | None) -> "tempfile.SpooledTemporaryFile[bytes]":
    """It stays in memory while it is small."""
    return tempfile.SpooledTemporaryFile(_IN_MEMORY_BYTES, dir=str(folder) if folder else None)


def write_all(descriptor: int, offset: int, data: bytes | memoryview) -> None:
    done = 0
    while done < len(data):
        done += os.pwrite(descriptor, memoryview(data)[done:], offset + done)
