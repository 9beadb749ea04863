"""From a storage index to the place of its file's row: sorted leaves in packs, and a list of them in memory."""

import bisect
import struct
from collections.abc import Iterator

from tenfold.format.chunks import HASH_BYTES
from tenfold.store.packs import BLOB_OVERHEAD_BYTES, OFFSET_BITS, Packs, Stream

MAX_LEAF_ENTRIES = 64

_ENTRY = struct.Struct(f"<{HASH_BYTES}sQ")


def _seek(leaf: bytes, key: bytes) -> tuple[int, bool]:
    """The offset where a key belongs, and whether it is there."""
    offsets = range(0, len(leaf), _ENTRY.size)
    at = _ENTRY.size * bisect.bisect_left(offsets, key, key=lambda offset: leaf[offset : offset + HASH_BYTES])
    return at, leaf.startswith(key, at)


def _separator(below: bytes, key: bytes) -> bytes:
    return next(key[:length] for length in range(1, HASH_BYTES + 1) if key[:length] > below)


class Index:
    def __init__(self, packs: Packs, keys: list[bytes], places: list[int]) -> None:
        self._packs = packs
        self.keys = keys
        """The lowest key that each leaf may hold. The first is empty."""
        self.places = places
        """Zero for an empty leaf."""

    async def _leaf(self, place: int) -> bytes:
        return await self._packs.read_blob(place, MAX_LEAF_ENTRIES * _ENTRY.size) if place else b""

    async def entries(self, place: int) -> Iterator[tuple[bytes, int]]:
        return _ENTRY.iter_unpack(await self._leaf(place))

    @staticmethod
    def leaf_bytes(entries: int) -> int:
        return entries * _ENTRY.size + BLOB_OVERHEAD_BYTES

    async def get(self, key: bytes) -> int:
        leaf = await self._leaf(self.places[bisect.bisect(self.keys, key) - 1])
        at, found = _seek(leaf, key)
        return int(_ENTRY.unpack_from(leaf, at)[1]) if found else 0

    async def between(self, start: bytes, stop: bytes, limit: int) -> list[bytes]:
        keys: list[bytes] = []
        while start < stop and len(keys) < limit:
            following = bisect.bisect(self.keys, start)
            end = self.keys[following] if following < len(self.keys) else stop
            keys += [key for key, _ in await self.entries(self.places[following - 1]) if start <= key < stop]
            start = end
        return keys[:limit]

    async def update(self, rows: dict[bytes, int]) -> None:
        """Set or, with zero, remove places. Also moves leaves out of the packs that are being emptied."""
        changes: dict[int, list[bytes]] = {}
        if victims := self._packs.victims:
            changes = {at: [] for at, place in enumerate(self.places) if place >> OFFSET_BITS in victims}
        for key in rows:
            changes.setdefault(bisect.bisect(self.keys, key) - 1, []).append(key)
        for at in sorted(changes, reverse=True):
            leaf = await self._leaf(self.places[at])
            if leaf:
                self._packs.count(self.places[at], -len(leaf) - BLOB_OVERHEAD_BYTES)
            growing = bytearray(leaf)
            for key in sorted(changes[at], reverse=True):
                offset, found = _seek(leaf, key)
                growing[offset : offset + found * _ENTRY.size] = _ENTRY.pack(key, rows[key]) if rows[key] else b""
            self._replace(at, bytes(growing))
            await self._packs.pace()

    def _replace(self, at: int, leaf: bytes) -> None:
        entries = len(leaf) // _ENTRY.size
        if not entries:
            self.keys[at : at + 1], self.places[at : at + 1] = ([], []) if at else ([b""], [0])
            return
        parts = -(-entries // MAX_LEAF_ENTRIES)
        step = -(-entries // parts) * _ENTRY.size
        keys, places = [self.keys[at]], []
        for start in range(0, len(leaf), step):
            if start:
                keys.append(_separator(leaf[start - _ENTRY.size :][:HASH_BYTES], leaf[start : start + HASH_BYTES]))
            part = leaf[start : start + step]
            places.append(self._packs.append_blob(self._packs.current(Stream.INDEX), part))
            self._packs.count(places[-1], len(part) + BLOB_OVERHEAD_BYTES)
        self.keys[at : at + 1], self.places[at : at + 1] = keys, places
