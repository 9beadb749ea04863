"""Reading a data folder of the first release. Records stay where they are; only what points to them is written anew.

That format kept a copy as four tiers of pages with 32 slots, each slot a hash and a place. A segment's page began with
its leaves, so it can serve as a block's leaves. Rows were found through index leaves, which the manifest listed.
"""

import logging
import struct
import zlib
from array import array
from collections.abc import Iterator
from typing import Any

import msgspec

from tenfold.format import tree
from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.tree import EMPTY
from tenfold.protocol.file.state import FileState
from tenfold.store import trees
from tenfold.store.checkpoint import checkpoint
from tenfold.store.delta import Delta, Run
from tenfold.store.errors import DamagedError
from tenfold.store.files import Version, key_of
from tenfold.store.packs import OFFSET_BITS, PACK_NAME
from tenfold.store.parts import LOST, Parts
from tenfold.store.trees import Block, Fork, Tree
from tenfold.store.volume import Volume

logger = logging.getLogger("tenfold.store")

_LOG_NAMES = ("log-0", "log-1")
NAMES = (*_LOG_NAMES, "damaged")
CONVERTED_CHUNKS = 1 << 22
"""Between checkpoints, which bounds memory. A file counts as a thousand chunks at least."""

_MIN_LOG_BYTES = 32 << 10
_TIER = tree.height(SEGMENT_CHUNKS)
_BLOB = struct.Struct("<II")
_ENTRY = struct.Struct(f"<{HASH_BYTES}sQ")
_FRAME = struct.Struct("<8sQIII")
_PAGE_BYTES = SEGMENT_CHUNKS * _ENTRY.size
_decode = msgspec.msgpack.Decoder().decode


class Folder:
    def __init__(self, volume: Volume, manifests: list[bytes]) -> None:
        self._volume = volume
        manifest = max(map(_decode, manifests), key=lambda fields: fields[0])
        _, self._log_start, (*_, self._meta), packs, _, _, _, self._leaves = manifest
        self._packs = {number for number, *_ in packs}

    def is_unused_pack(self, name: str) -> bool:
        match = PACK_NAME.fullmatch(name)
        return match is not None and int(match[1], 16) not in self._packs

    async def convert(self, parts: Parts) -> None:
        parts.packs.count(dict.fromkeys(self._packs, 0), 1)  # A missing pack's number must not be used again.
        entries, whole = await self._read_log()
        lost, chunks = set(), 0
        for place in filter(None, self._leaves):
            leaf = await _blob(parts, place)
            whole &= leaf is not None
            for index, row_place in _ENTRY.iter_unpack(leaf or b""):
                if row := await _blob(parts, row_place):
                    chunks += 1000 + await _convert_row(parts, index, *_decode(row)[:2])
                else:
                    lost.add(index)
                if chunks > CONVERTED_CHUNKS:
                    chunks = 0
                    await checkpoint(parts)
                    logger.info("converted %d files", len(parts.heads.table))
        for kind, key, *rest in entries:
            if kind:
                self._meta[key] = rest[0]
            elif await _replay(parts, key, *rest):
                lost.discard(key)
        if not whole:
            logger.error("the old store is damaged; keeping what is left, and catching up as an empty one would")
        for key, value in (self._meta | {LOST + index: b"1" for index in lost}).items() if whole else ():
            parts.apply_meta(key, value)

    async def _read_log(self) -> tuple[list[Any], bool]:
        """The entries since the last checkpoint, and whether those are all that were ever synced."""
        files = [await self._volume.read(name, 0, self._volume.size(name)) for name in _LOG_NAMES]
        salt, _, _, number = self._log_start
        headers = [(*header, at) for at in (0, 1) for header in _headers(files[at], salt)]
        found = {header[0]: header[1:] for header in sorted(headers, key=lambda header: bool(header[2]))}
        entries, whole = [], min(map(len, files)) >= _MIN_LOG_BYTES
        while number in found:
            offset, length, checksum, file = found[number]
            payload = files[file][offset : offset + length]
            whole &= offset + length + (_FRAME.size if length else 0) <= len(files[file])
            if not payload or zlib.crc32(payload) != checksum:
                break
            entries += _decode(payload)
            number += 1
        return entries, whole and max(found, default=0) <= number


def _headers(data: bytes, salt: bytes) -> Iterator[tuple[int, int, int, int]]:
    """Each frame's number, and its payload's offset, length and checksum. An end mark has length 0."""
    at = data.find(salt)
    while 0 <= at <= len(data) - _FRAME.size:
        _, number, length, checksum, own_checksum = _FRAME.unpack_from(data, at)
        if own_checksum == zlib.crc32(data[at : at + _FRAME.size - 4]):
            yield number, at + _FRAME.size, length, checksum
        at = data.find(salt, at + 1)


async def _blob(parts: Parts, place: int) -> bytes | None:
    data = await parts.packs.read(place, _BLOB.size + _PAGE_BYTES)
    length, checksum = _BLOB.unpack_from(data)
    pack = parts.packs.all.get(place >> OFFSET_BITS)
    if pack and _PAGE_BYTES < length <= pack.size:
        data = await parts.packs.read(place, _BLOB.size + length)
    payload = data[_BLOB.size : _BLOB.size + length]
    return payload if length and zlib.crc32(payload, (place ^ place >> 32) & 0xFFFFFFFF) == checksum else None


async def _convert_row(parts: Parts, index: bytes, encoded: bytes, roots: list[int]) -> int:
    """Returns how many chunks its copies have."""
    state, file, pages = FileState.decode(encoded), await parts.files.load(index), dict[int, Tree]()
    for copy, root in zip(state.copies, roots, strict=True):
        top = await _convert_page(parts, root, tree.height(MAX_CHUNKS), b"", pages) if root > 0 else None
        subtree = trees.descend(top, tree.height(MAX_CHUNKS), tree.height(copy.header.chunks), 0)
        file.versions[key_of(copy)] = Version(copy, trees.with_hash(subtree, copy.header.root), frozenset())
    parts.apply(file, parts.log.change + 1, state, None, len(encoded))
    return sum(copy.header.chunks for copy in state.copies)


async def _convert_page(parts: Parts, place: int, level: int, hashed: bytes, done: dict[int, Tree]) -> Tree:
    """What a rotten page had is left as chunks that are not stored here, for repair to fill."""
    if place not in done:
        raw = await _blob(parts, place)
        if raw is None:
            return Block(hashed)
        split = len(raw) // _ENTRY.size * HASH_BYTES
        hashes = raw[:split].ljust(SEGMENT_CHUNKS * HASH_BYTES, b"\0")
        places = array("Q", raw[split:].ljust(_PAGE_BYTES - len(hashes), b"\0"))
        if level == _TIER:
            done[place] = _blocks(hashes, places, place + _BLOB.size, _TIER, 0)
        else:
            slots: list[Tree] = []
            for at, slot in enumerate(places):
                own = hashes[at * HASH_BYTES : (at + 1) * HASH_BYTES]
                slots.append(await _convert_page(parts, slot, level - _TIER, own, done) if slot else None)
            while len(slots) > 1:
                slots = list(map(_fork, slots[::2], slots[1::2]))
            done[place] = slots[0]
    return done[place]


def _fork(left: Tree, right: Tree) -> Tree:
    pair = b"".join(half.hash if half else EMPTY for half in (left, right))
    return Fork(tree.cover_hashes(0, pair)[1, 0], left, right) if left or right else None


def _blocks(hashes: bytes, places: "array[int]", leaves: int, level: int, first: int) -> Tree:
    """A segment's records, as the largest blocks that lie in one piece."""
    count, start = 1 << level, places[first]
    if start and list(places[first : first + count]) == list(range(start, start + count * RECORD_BYTES, RECORD_BYTES)):
        hashed = tree.cover_hashes(0, hashes[first * HASH_BYTES : (first + count) * HASH_BYTES])[level, 0]
        return Block(hashed, start, level and leaves + first * HASH_BYTES)
    if not level:
        return None
    return _fork(*(_blocks(hashes, places, leaves, level - 1, at) for at in (first, first + count // 2)))


async def _replay(parts: Parts, index: bytes, encoded: bytes, fields: list[Any] | None) -> bool:
    """False for a save that built on what only an unfinished checkpoint held. It was never acknowledged."""
    file, state, delta = await parts.files.load(index), FileState.decode(encoded), None
    if fields:
        version, share, chunks, base, runs, _, holes = fields[:7]
        delta = Delta(version, share, chunks, base, _apart(runs), (), list(map(tuple, holes)))
    try:
        file.can_replay(state, delta)
    except KeyError:
        return False
    if delta:
        # The old log had no kept hashes, and let runs lie over holes.
        source = file.versions[delta.base, delta.share] if delta.base else None
        written = tree.merge((run.first, run.count) for run in delta.runs)
        old_chunks = min(source.copy.header.chunks if source else 0, delta.chunks)
        holes = tree.subtract(tree.merge([*delta.holes, (old_chunks, delta.chunks - old_chunks)]), written)
        spans = tree.subtract([(0, old_chunks)], tree.merge([*written, *holes]))
        nodes = [node for span in spans for node in tree.cover(*span)]
        try:
            hashes = await parts.reading(source).hashes(nodes) if source else []
            delta = msgspec.structs.replace(delta, holes=holes, kept=dict(zip(nodes, hashes, strict=True)))
        except DamagedError:
            delta = None
    parts.apply(await parts.files.load(index), parts.log.change + 1, state, delta, len(encoded))
    return True


def _apart(runs: list[Any]) -> list[Run]:
    """The same chunks in runs that do not overlap. The later run wins."""
    found: list[Run] = []
    for run in (Run(*fields) for fields in reversed(runs)):
        taken = tree.merge((later.first, later.count) for later in found)
        found += [run.part(*span) for span in tree.subtract([(run.first, run.count)], taken)]
    return found
