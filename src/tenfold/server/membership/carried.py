"""One file's shares in the key folder, for `carrier.py`: a version, and then what each further one changed.

An entry is a head and then records. The head is written once the records are on disk, so a torn entry has none.
"""

from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from typing import Self

import msgspec

from tenfold.format import tree
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.membership.key_notes import bodies_in, framed
from tenfold.store.disk import Disk

PREFIX = "share-"
_MAX_HEAD_BYTES = 16 << 20
_PIECE_BYTES = MAX_RUN_CHUNKS * RECORD_BYTES


class Head(msgspec.Struct, array_like=True):
    header: bytes
    share: int
    spans: list[Span]
    """The chunks whose records follow."""
    is_change: bool
    """The other chunks are those of the entry before. Otherwise they are holes."""

    @property
    def size(self) -> int:
        return len(framed(self)) + tree.total(self.spans) * RECORD_BYTES


class Entry(msgspec.Struct):
    version: bytes
    share: int
    chunks: int
    spans: list[Span]
    is_change: bool
    head_at: int
    records_at: int


def runs_of(spans: Sequence[Span]) -> Iterator[Span]:
    for first, count in spans:
        for at in range(first, first + count, MAX_RUN_CHUNKS):
            yield at, min(MAX_RUN_CHUNKS, first + count - at)


class Carried:
    """Disk errors are raised as OSError. Nothing that is read here has been validated."""

    def __init__(self, disk: Disk, name: str) -> None:
        self._disk = disk
        self.name = name
        self.index = bytes.fromhex(name.split("-")[1])
        self.entries: list[Entry] = []
        self.size = 0
        self._reserved_to = self._reservations = 0

    @classmethod
    def new(cls, disk: Disk, index: bytes) -> Self:
        return cls(disk, f"{PREFIX}{index.hex()}-{disk.random(8).hex()}")

    def has(self, version: bytes, share: int) -> bool:
        return any((entry.version, entry.share) == (version, share) for entry in reversed(self.entries))

    async def load(self) -> None:
        while head := await self.head(self.size):
            self._note(head)

    async def head(self, offset: int) -> Head | None:
        def read() -> bytes:
            length = int.from_bytes(self._disk.read(self.name, offset, 4), "little")
            return self._disk.read(self.name, offset, 8 + min(length, _MAX_HEAD_BYTES))

        body = next(bodies_in(await self._disk.run(read)), None)
        return msgspec.msgpack.decode(body, type=Head) if body else None

    def _note(self, head: Head) -> None:
        header, records_at = Header.parse(head.header), self.size + len(framed(head))
        self.entries.append(
            Entry(header.id, head.share, header.chunks, head.spans, head.is_change, self.size, records_at)
        )
        self.size += head.size

    async def reserve(self, size: int) -> None:
        """Takes room for an entry from the disk, until `release`. Zeros are no head."""
        start = max(self.size, self._reserved_to)
        self._reservations += 1
        for at in range(start, start + size, _PIECE_BYTES):
            await self._disk.run(partial(self._disk.write, self.name, at, bytes(min(_PIECE_BYTES, start + size - at))))
        self._reserved_to = start + size

    def has_reserved(self, size: int) -> bool:
        return self.size + size <= self._reserved_to

    async def release(self) -> None:
        self._reservations -= 1
        if not self._reservations:
            self._reserved_to = 0
            await self._disk.run(partial(self._disk.truncate, self.name, self.size))

    async def append(self, head: Head, records: AsyncIterator[bytes]) -> None:
        """It is durable on return."""
        disk, name, frame = self._disk, self.name, framed(head)
        offset = self.size + len(frame)
        async for some in records:
            await disk.run(partial(disk.write, name, offset, some))
            offset += len(some)

        def finish() -> None:
            if head.spans:
                disk.sync(name)
            disk.write(name, self.size, frame)
            disk.sync(name)
            if not self.size:
                disk.sync_folder()

        await disk.run(finish)
        self._note(head)

    async def records(self, number: int) -> AsyncIterator[tuple[int, bytes]]:
        """Runs that make up the version in an entry, each with its first chunk. The rest is holes."""
        wanted = tree.merge([(0, self.entries[number].chunks)])
        for entry in reversed(self.entries[: number + 1]):
            wanted, offset = tree.clip(wanted, 0, entry.chunks), entry.records_at
            for start, length in entry.spans:
                for first, count in runs_of(tree.clip(wanted, start, length)):
                    at = offset + (first - start) * RECORD_BYTES
                    yield first, await self._disk.run(partial(self._disk.read, self.name, at, count * RECORD_BYTES))
                offset += length * RECORD_BYTES
            wanted = tree.subtract(wanted, entry.spans)
            if not (wanted and entry.is_change):
                return
