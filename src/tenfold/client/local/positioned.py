"""The position of a raw file object, on top of anything that can be read at an offset."""

import io
from typing import Any


class Positioned(io.RawIOBase):
    _position = 0

    @property
    def size(self) -> int:
        raise NotImplementedError

    def seekable(self) -> bool:
        return True

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        position = offset + (self.size if whence == io.SEEK_END else self._position if whence == io.SEEK_CUR else 0)
        if position < 0:  # `zipfile` tries this, and expects an `OSError`. This one is a `ValueError` too.
            raise io.UnsupportedOperation("cannot seek before the start of the file")
        self._position = position
        return position

    def read(self, size: int | None = -1, /) -> bytes:
        """The inherited one goes through `readinto`, which copies the data twice."""
        return bytes(self._advance(self._read(None if size is None or size < 0 else size)))

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")
        data = self._advance(self._read(len(view)))
        view[: len(data)] = data
        return len(data)

    def _advance(self, data: bytes | memoryview) -> bytes | memoryview:
        self._position += len(data)
        return data

    def _read(self, length: int | None) -> bytes | memoryview:
        raise NotImplementedError
