"""What has been written to a file on top of one of its versions."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from tenfold.client.local.scratch import ScratchFile
from tenfold.client.local.source import windows_of
from tenfold.client.write.draft import Draft


class Changes:
    """The bytes lie at their own offsets in a scratch file."""

    def __init__(self, size: int, scratch: Path | None) -> None:
        self.size = size
        self.kept = size
        """How much of the version has not been cut off."""
        self._edges: list[int] = []
        """Where the written ranges start and stop, in turn."""
        self._file = ScratchFile(scratch)

    def write(self, offset: int, data: bytes | memoryview) -> None:
        stop = offset + len(data)
        self._file.write_at(offset, data)
        left, right = bisect_left(self._edges, offset), bisect_right(self._edges, stop)
        self._edges[left:right] = [offset][left % 2 :] + [stop][right % 2 :]
        self.size = max(self.size, stop)

    def truncate(self, size: int) -> None:
        self._file.truncate(size)
        at = bisect_left(self._edges, size)
        self._edges[at:] = [size] * (at % 2)
        self.size, self.kept = size, min(self.kept, size)

    def ranges(self, start: int, stop: int) -> Iterator[tuple[int, int]]:
        """The written parts of a range, in order."""
        for at in range(bisect_right(self._edges, start) // 2 * 2, len(self._edges), 2):
            if self._edges[at] >= stop:
                return
            yield max(start, self._edges[at]), min(stop, self._edges[at + 1])

    def read(self, start: int, stop: int) -> bytes:
        """Bytes of a written range."""
        return self._file.read_at(start, stop)

    def whole_content(self) -> IO[bytes] | None:
        """The file's bytes, if every one of them has been written."""
        return self._file.rewound() if self._edges == [0, self.size] else None

    async def write_to(self, draft: Draft) -> None:
        """Copies what was written."""
        for start, stop in self.ranges(0, self.size):
            for offset, length in windows_of(start, stop):
                await draft.write(offset, self.read(offset, offset + length))

    def close(self) -> None:
        self._file.close()
