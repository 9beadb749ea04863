"""Cutting a stream into frames. A frame is its body's length and a request number, four bytes each, then the body."""

import io
import struct
from collections.abc import Iterator

from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

PREFIX = struct.Struct(">II")


class FrameTooLongError(ConnectionError):
    pass


class FrameReader:
    def __init__(self) -> None:
        self.max_bytes = MAX_FRAME_BYTES
        self.awaited_bytes = 0
        """The length of the body that is arriving, or 0."""
        self._number: int | None = None
        """None while a prefix is arriving."""
        self._missing_bytes = PREFIX.size
        self._begun: io.BytesIO | None = None

    def feed(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """The frames that these bytes complete."""
        at = 0
        while (end := at + self._missing_bytes) <= len(data):
            whole, at = data[at:end], end
            if self._begun:
                self._begun.write(whole)
                whole, self._begun = self._begun.getvalue(), None
            if self._number is None:
                length, self._number = PREFIX.unpack(whole)
                if length > self.max_bytes:
                    raise FrameTooLongError
                self._missing_bytes = self.awaited_bytes = length
            else:
                number, self._number = self._number, None
                self._missing_bytes, self.awaited_bytes = PREFIX.size, 0
                yield number, whole
        if at < len(data):
            self._begun = self._begun or io.BytesIO()
            self._missing_bytes -= self._begun.write(data[at:])
