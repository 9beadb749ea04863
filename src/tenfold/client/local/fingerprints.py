"""Knowing exactly which content an upload has read, so that its key is never used again for another.

Servers may keep whatever they were sent, and a key opens all that was ever sealed under it. A file's name, size and
times say nothing certain of its content, and it may change between two readings. So every reading is hashed.
"""

import hashlib
from collections.abc import Callable
from typing import IO, cast

from tenfold.client.local.positioned import Positioned
from tenfold.client.local.source import WINDOW_BYTES, Source
from tenfold.errors import BadInputError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.net.host import Host


class Fingerprinted(Positioned):
    """The rest of a seekable file. Reading a part again gives the same bytes as the first time, or fails."""

    def __init__(self, host: Host, source: Source) -> None:
        self.on_progress: Callable[[], None] = lambda: None
        """Called, on the reading thread, after each part that is read for the first time."""
        self._host = host
        self._source = source
        self._hashes: dict[int, bytes] = {}

    @classmethod
    async def of(cls, host: Host, file: IO[bytes]) -> "Fingerprinted":
        return cls(host, await Source.to_save(host, file))

    @property
    def size(self) -> int:
        return self._source.size

    def rewound(self) -> IO[bytes]:
        self.seek(0)
        return cast(IO[bytes], self)

    async def read_through(self) -> None:
        async for _ in Source(self._host, self.rewound()).windows(0):
            pass

    def fingerprint(self, key: WriteCap) -> str:
        """Empty until all has been read. Without the key, it tells nothing of the content."""
        if len(self._hashes) * WINDOW_BYTES < self.size:
            return ""
        return tagged_hash("upload", key.body + b"".join(hashed for _, hashed in sorted(self._hashes.items()))).hex()

    def _read(self, length: int | None) -> bytes:
        start = self._position
        stop = self.size if length is None else min(self.size, start + length)
        windows = range(start - start % WINDOW_BYTES, stop, WINDOW_BYTES) if start < stop else ()
        return b"".join(self._window(at)[max(0, start - at) : stop - at] for at in windows)

    def _window(self, at: int) -> bytes:
        window = self._source.read(at, min(WINDOW_BYTES, self.size - at))
        hashed = hashlib.sha256(window).digest()
        if at not in self._hashes:
            self._hashes[at] = hashed
            self.on_progress()
        elif self._hashes[at] != hashed:
            raise BadInputError("the input changed while it was being read")
        return window
