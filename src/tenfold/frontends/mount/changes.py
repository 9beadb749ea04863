"""What has been written to a file on top of one of its versions."""

import os
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from tenfold.client.draft import Draft
from tenfold.client.scratch import disk_file, write_all
from tenfold.client.source import WINDOW_BYTES


class Changes:
    """The bytes lie at their own offsets in a sparse, nameless file, which is in memory until they are many."""

    def __init__(self, size: int, scratch: Path | None) -> None:
        self.size = size
        self.kept = size
        """How much of the version has not been cut off."""
        self._edges: list[int] = []
        """Where the written ranges start and stop, in turn."""
        self._scratch = scratch
        self._file: IO[bytes] | None = None
        self._written_bytes = 0

    def write(self, offset: int, data: bytes | memoryview) -> None:
        stop = offset + len(data)
        write_all(self._room_for(len(data)).fileno(), offset, data)
        left, right = bisect_left(self._edges, offset), bisect_right(self._edges, stop)
        self._edges[left:right] = [offset][left % 2 :] + [stop][right % 2 :]
        self.size = max(self.size, stop)

    def truncate(self, size: int) -> None:
        at = bisect_left(self._edges, size)
        self._edges[at:] = [size] * (at % 2)
        if self._file and size < self.size:
            self._file.truncate(size)
        self.size, self.kept = size, min(self.kept, size)

    def ranges(self, start: int, stop: int) -> Iterator[tuple[int, int]]:
        """The written parts of a range, in order."""
        for at in range(bisect_right(self._edges, start) // 2 * 2, len(self._edges), 2):
            if self._edges[at] >= stop:
                return
            yield max(start, self._edges[at]), min(stop, self._edges[at + 1])

    def read(self, start: int, stop: int) -> bytes:
        """Bytes of a written range."""
        return os.pread(self._file.fileno(), stop - start, start) if self._file else b""

    def whole_content(self) -> IO[bytes] | None:
        """The file's bytes, if every one of them has been written."""
        if self._file and self._edges == [0, self.size]:
            self._file.truncate(self.size)
            self._file.seek(0)
            return self._file
        return None

    async def write_to(self, draft: Draft, start: int = 0, shift: int = 0) -> None:
        """Copies what was written from `start` on, `shift` bytes further along."""
        for offset, data in self._windows(start, shift):
            await draft.write(offset + shift, data)

    def close(self) -> None:
        if self._file:
            self._file.close()

    def _windows(self, start: int, shift: int = 0) -> Iterator[tuple[int, bytes]]:
        for offset, stop in self.ranges(start, self.size):
            while offset < stop:
                end = min(stop, offset + WINDOW_BYTES - (offset + shift) % WINDOW_BYTES)
                yield offset, self.read(offset, end)
                offset = end

    def _room_for(self, length: int) -> IO[bytes]:
        if self._written_bytes <= WINDOW_BYTES < self._written_bytes + length:
            on_disk = disk_file(self._scratch)
            for offset, data in self._windows(0):
                write_all(on_disk.fileno(), offset, data)
            self.close()
            self._file = on_disk
        self._file = self._file or open(os.memfd_create("tenfold"), "r+b", buffering=0)  # noqa: SIM115
        self._written_bytes += length
        return self._file
