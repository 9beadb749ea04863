"""The files that are in memory: a bounded cache of rows, and everything that a checkpoint has yet to write."""

from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from tenfold.protocol.file.state import FileState
from tenfold.store.delta import Delta
from tenfold.store.errors import DamagedError
from tenfold.store.index import Index
from tenfold.store.packs import BLOB_OVERHEAD_BYTES, Packs
from tenfold.store.tables import Tables, Tally
from tenfold.store.versions import Version

T = TypeVar("T")

CACHED_FILES = 2048
RETIRED_S = 5.0
MAX_RETIRED_BYTES = 32 << 20
MAX_PINS = 4096
MAX_UNCOUNTED = 4
LIKELY_ROW_BYTES = 2048
BEFORE_ROW_BYTES = 56 << 10
"""The upper pages that the row's checkpoint wrote, and the last segment, or all of a small file."""
RETIRED_VERSION_BYTES = 2048
RETIRED_FILE_BYTES = 12 << 10

CopyKey = tuple[bytes, int]
"""A version's id and a share number."""


class Row(msgspec.Struct, array_like=True, gc=False):
    state: bytes
    roots: list[int]
    """One for each copy in the state."""
    packs: dict[int, int]
    """The bytes in each pack that those trees use."""


_decode_row = msgspec.msgpack.Decoder(Row).decode
_EMPTY_STATE = FileState()


class File:
    def __init__(self, index: bytes, place: int = 0, raw: bytes = b"") -> None:
        row = _decode_row(raw) if raw else Row(b"", [], {})
        self.index = index
        self.state = FileState.decode(row.state) if raw else _EMPTY_STATE
        self.tally: Tally | None = None
        self.place, self.row_bytes = place, len(raw) + BLOB_OVERHEAD_BYTES
        self.roots, self.packs = row.roots, row.packs
        """As of the last checkpoint, like `place` and `row_bytes`."""
        self.versions: dict[CopyKey, Version] = {
            (copy.header.id, copy.share): Version(copy.header.chunks, root, frozenset(row.packs))
            for copy, root in zip(self.state.copies, row.roots, strict=True)
        }
        """The state's copies and the retired ones, oldest first."""
        self.held = list(self.versions)
        """The state's copies."""
        self.retired = 0
        self.moves: set[int] = set()
        """Keys of pages that may use a pack that is being emptied."""
        self.views_dropped = 0
        self.frame = 0
        """The log frame that makes the state durable, together with the checkpoint `needs`."""
        self.needs = 0
        self.changed_in = 0
        """The checkpoint that writes its newest change."""

    def drop_views(self) -> list[object]:
        """Returns them, since freeing thousands in one go would hold up the event loop."""
        self.views_dropped += 1
        views: list[object] = [version.view for version in self.versions.values() if version.view]
        for version in self.versions.values():
            version.view = None
        return views


class Files:
    def __init__(self, packs: Packs, index: Index, tables: Tables, checkpoints: int) -> None:
        self._packs = packs
        self._index = index
        self._tables = tables
        self._uncounted: dict[File, FileState] = {}
        """Changed files, each with the state that the tables still count."""
        self._idle: OrderedDict[bytes, File] = OrderedDict()
        self.busy: dict[bytes, File] = {}
        """Files with unwritten changes or retired versions, which must stay in memory."""
        self.dirty: dict[bytes, File] = {}
        self.written = checkpoints
        """The last checkpoint whose rows are in the index."""
        self.next_checkpoint = checkpoints + 1
        self.pins: dict[bytes, dict[bytes, float]] = {}
        self._pin_count = 0
        self._retired: deque[tuple[float, File, CopyKey, Version, int]] = deque()
        self._retired_bytes = 0
        self._kept: list[tuple[File, CopyKey, Version]] = []
        """Retired versions that only a pin still holds."""

    def cached(self, index: bytes) -> File | None:
        file = self.busy.get(index)
        if not file and (file := self._idle.get(index)):
            self._idle.move_to_end(index)
        return file

    async def steadily(self, read: Callable[[], Awaitable[T]]) -> T:
        """Read through the index, again if a checkpoint has changed it meanwhile."""
        while True:
            before = self.written, self._packs.removals
            try:
                result = await read()
                if before[0] == self.written:
                    return result
            except DamagedError:
                if before[1] == self._packs.removals:
                    raise

    async def read_row(self, index: bytes, place: int, before: int = 0) -> File:
        return File(index, place, await self._packs.read_blob(place, LIKELY_ROW_BYTES, before) if place else b"")

    async def load(self, index: bytes, *, keep: bool = True) -> File:
        async def read() -> File:
            before = BEFORE_ROW_BYTES if keep else 0
            return self.cached(index) or await self.read_row(index, await self._index.get(index), before)

        file = await self.steadily(read)
        if cached := self.cached(index):
            return cached
        if keep:
            self._rest(file)
        return file

    def _rest(self, file: File) -> None:
        self._idle[file.index] = file
        if len(self._idle) > CACHED_FILES:
            self._idle.popitem(last=False)

    def touch(self, file: File) -> None:
        """Have the next checkpoint write this file."""
        if file.changed_in != self.next_checkpoint:
            file.changed_in = self.next_checkpoint
            self._idle.pop(file.index, None)
            self.busy[file.index] = self.dirty[file.index] = file

    def settle(self, file: File) -> None:
        if file.changed_in <= self.written and not file.retired and file.index in self.busy:
            del self.busy[file.index]
            self._rest(file)

    def sources(self, file: File, state: FileState, delta: Delta | None) -> list[Version]:
        """The versions that a new state is made from. KeyError if one is gone."""
        new = (delta.version, delta.share) if delta else None
        keys = [key for copy in state.copies if (key := (copy.header.id, copy.share)) != new]
        if delta and delta.base is not None:
            keys.append((delta.base, delta.share))
        return [file.versions[key] for key in keys]

    def change(self, file: File, state: FileState, delta: Delta | None, weight: int, now: float) -> None:
        versions = file.versions
        self._uncounted.setdefault(file, file.state)
        held = [(copy.header.id, copy.share) for copy in state.copies]
        leaving = set(file.held).difference(held)
        if delta:
            key = delta.version, delta.share
            base = None if delta.base is None else versions[delta.base, delta.share]
            if key in versions:
                versions.pop(key).view = None
            versions[key] = Version.after(base, delta, weight)
            leaving.discard(key)
            if key not in held:
                self._retire(file, key, now)
        for key in held:
            versions[key].retired_in = 0
        for key in file.held:
            if key in leaving:
                self._retire(file, key, now)
        file.state, file.held = state, held
        self.touch(file)

    def count_if_many(self) -> None:
        """A busy file is best counted once for many saves, but many files at once would be a pause."""
        if len(self._uncounted) > MAX_UNCOUNTED:
            self.counted()

    def counted(self) -> Tables:
        """The tables, brought up to date. An acknowledgement does not wait for this."""
        for file, old in self._uncounted.items():
            tally = Tally.of(file.state)
            self._tables.count(file.index, file.tally or Tally.of(old), tally)
            file.tally = tally
        self._uncounted.clear()
        return self._tables

    def _retire(self, file: File, key: CopyKey, now: float) -> None:
        version = file.versions[key]
        version.retired_in = self.next_checkpoint
        version.weight += RETIRED_VERSION_BYTES if file.retired else RETIRED_FILE_BYTES
        file.retired += 1
        self._retired.append((now + RETIRED_S, file, key, version, version.weight))
        self._retired_bytes += version.weight

    @property
    def expiring(self) -> bool:
        return bool(self._retired or self._kept or self.pins)

    @property
    def over_budget(self) -> bool:
        return self._retired_bytes > MAX_RETIRED_BYTES

    def expire(self, now: float) -> None:
        """Forget retired versions that are too old or too many."""
        while self._retired and (self._retired[0][0] <= now or self.over_budget):
            _, file, key, version, weight = self._retired.popleft()
            self._retired_bytes -= weight
            self._forget(file, key, version)

    def expire_pins(self, now: float) -> None:
        pins = {index: {id_: until for id_, until in ids.items() if until > now} for index, ids in self.pins.items()}
        self.pins = {index: ids for index, ids in pins.items() if ids}
        self._pin_count = sum(map(len, self.pins.values()))
        kept, self._kept = self._kept, []
        for file, key, version in kept:
            self._forget(file, key, version)

    def _forget(self, file: File, key: CopyKey, version: Version) -> None:
        if version.retired_in and file.versions.get(key) is version:
            if key[0] in self.pins.get(file.index, ()):
                self._kept.append((file, key, version))
                if version.delta:
                    self.touch(file)
                return
            file.versions.pop(key).view = None
        file.retired -= 1
        self.settle(file)

    def pin(self, index: bytes, version: bytes, until: float) -> None:
        pins = self.pins.get(index, {})
        if version in pins or self._pin_count < MAX_PINS:
            self._pin_count += version not in pins
            pins[version] = max(until, pins.get(version, until))
            self.pins[index] = pins

    def to_store(self, file: File) -> list[Version]:
        """The deltas that a checkpoint turns into trees, bases first. A long pin must not hold memory."""
        pins = self.pins.get(file.index, ())
        return [
            version
            for key, version in file.versions.items()
            if version.delta and (not version.retired_in or key[0] in pins)
        ]

    def packs_in_use(self) -> set[int]:
        """Packs that versions in memory need, whatever the rows say."""
        seen: set[Version] = set()
        for file in self.busy.values():
            version: Version | None
            for version in file.versions.values():
                while version and version not in seen:
                    seen.add(version)
                    version = version.base
        return set().union(*{version.packs for version in seen})
