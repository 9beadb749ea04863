"""Writes one instant's changed files as trees and rows, then a manifest. Saves carry on meanwhile."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from tenfold.protocol.file.state import FileState
from tenfold.store.errors import DamagedError
from tenfold.store.files import File, Row
from tenfold.store.manifest import Manifest, write_manifest
from tenfold.store.packs import BLOB_OVERHEAD_BYTES, OFFSET_BITS
from tenfold.store.parts import Parts
from tenfold.store.space import Change, Mover
from tenfold.store.versions import BROKEN, Version

VIEWS_FREED_AT_ONCE = 4


class Note(msgspec.Struct, array_like=True):
    """What one checkpoint put in a pack: for each file, the keys of the pages that use it."""

    previous: int
    files: dict[bytes, list[int]]


class _Frozen(NamedTuple):
    file: File
    state: FileState
    held: list[Version]
    unstored: list[Version]
    moves: set[int]


class Checkpoint:
    def __init__(self, parts: Parts) -> None:
        """Freezes the store's state."""
        self._parts = parts
        files = parts.files
        self._number = files.next_checkpoint
        self._position = parts.log.cut()
        self._tables = msgspec.Raw(msgspec.msgpack.encode(files.counted()))
        self._frozen = []
        for file in files.dirty.values():
            held = [file.versions[key] for key in file.held]
            self._frozen.append(_Frozen(file, file.state, held, files.to_store(file), file.moves))
            file.moves = set()
        files.dirty = {}
        files.next_checkpoint += 1
        parts.writing_bytes, parts.dirty_bytes, parts.dirty_since = parts.dirty_bytes, 0, None
        self._notes: dict[int, dict[bytes, list[int]]] = {}

    async def write(self) -> None:
        parts, packs = self._parts, self._parts.packs
        rows = {}
        parts.pages.make_room()
        for frozen in self._frozen:
            rows[frozen.file.index] = await self._write_file(frozen)
        await parts.pages.give_room_back()
        try:
            await parts.index.update(rows)
        except DamagedError as error:
            raise await parts.forget(error) from error
        parts.writing_bytes = 0
        for number, files in self._notes.items():
            pack = packs.all[number]
            pack.notes = packs.append_blob(pack, msgspec.msgpack.encode(Note(pack.notes, files)))
        for pack in [pack for pack in packs.all.values() if pack.live and pack.synced < pack.size]:
            await packs.flush(pack, sync=True)
        await packs.drain()
        await parts.reach_frame(self._position.number - 1)
        filling = [pack.number if pack else 0 for pack in packs.filling]
        listing = packs.rows(), filling, packs.next_number, parts.index.keys, parts.index.places
        await write_manifest(parts.volume, Manifest(self._number, self._position, self._tables, *listing))
        parts.log.start = self._position
        parts.files.written = self._number
        for frozen in self._frozen:
            parts.files.settle(frozen.file)
        parts.checkpoints.advance(self._number)

    async def _write_file(self, frozen: _Frozen) -> int:
        file, packs = frozen.file, self._parts.packs
        for version in frozen.unstored:
            await version.store(self._parts.pages)
        roots = [version.root for version in frozen.held]
        if frozen.moves:
            await self._move(roots, frozen.moves)
        used = await self._account(file, roots)
        for number, size in file.packs.items():
            packs.all[number].live -= size
        for number, size in used.items():
            packs.all[number].live += size
        needed = frozenset(used)
        for version, root in zip(frozen.held, roots, strict=True):
            version.root, version.packs = root, needed
        # A reader's view may hold records in memory, or places that have just moved.
        views = file.drop_views()
        if file.place:
            packs.count(file.place, -file.row_bytes)
        file.roots, file.packs, file.place = roots, used, 0
        if frozen.state != FileState():
            row = msgspec.msgpack.encode(Row(frozen.state.encode(), roots, used))
            file.place, file.row_bytes = packs.append_blob(packs.current(), row), len(row) + BLOB_OVERHEAD_BYTES
            packs.count(file.place, file.row_bytes)
            self._notes.setdefault(file.place >> OFFSET_BITS, {}).setdefault(file.index, [])
        if BROKEN in roots:
            self._parts.doubt_broken(file)
        while views:
            del views[-VIEWS_FREED_AT_ONCE:]
            await packs.pace()
        await packs.pace()
        return file.place

    async def _move(self, roots: list[int], keys: set[int]) -> None:
        mover = Mover(self._parts.pages, keys)
        for at, root in enumerate(roots):
            try:
                roots[at] = await mover.move(root) if root > 0 else root
            except DamagedError:
                roots[at] = BROKEN

    async def _account(self, file: File, roots: list[int]) -> dict[int, int]:
        """The bytes in each pack that these roots use. Marks the roots that turn out to be broken."""
        if max(roots, default=0) <= 0:
            return {}
        try:
            change = await self._measure(file.roots, roots)
            for number, size in file.packs.items():
                change.bytes[number] += size
        except DamagedError:
            for at, root in enumerate(roots):
                try:
                    await self._measure([], [root])
                except DamagedError:
                    roots[at] = BROKEN
            try:
                change = await self._measure([], roots)
            except DamagedError:
                roots[:] = [BROKEN] * len(roots)
                return {}
        for number, keys in change.keys.items():
            self._notes.setdefault(number, {})[file.index] = sorted(keys)
        return {number: size for number, size in sorted(change.bytes.items()) if size}

    async def _measure(self, old: Sequence[int], new: Sequence[int]) -> Change:
        change = Change(self._parts.pages)
        await change.measure(set(old) - {BROKEN, 0}, set(new) - {BROKEN, 0})
        if not all(number in self._parts.packs.all for number in change.keys):
            raise DamagedError("a pack is missing")
        return change
