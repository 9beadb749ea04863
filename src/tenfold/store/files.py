"""Rows in the form that requests use, and how long a superseded version stays readable.

The policy is one rule. A copy that leaves its file's state stays for GRACE_S, and for as long as a pin names it.
Pins, and the copies that they keep, are part of the file's row, so they outlast a restart. But a short pin is in no
log, so a crash can lose it. A copy from before the start therefore stays until REPIN_S after it, to be pinned again.
A store with less than a fifth of its room left ends that time early, since saves come first.
"""

from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Iterable

import msgspec

from tenfold.format.tree import EMPTY, Node, cover, height
from tenfold.protocol.file.state import Copy, FileState
from tenfold.store import trees
from tenfold.store.delta import Delta
from tenfold.store.heads import PINNED, Heads
from tenfold.store.packs import OFFSET_BITS
from tenfold.store.rows import Pins, Row, decode_row
from tenfold.store.trees import Block, Rooted, Tree

CACHED_BYTES = 4 << 20
"""Of the rows that are kept decoded though nothing needs them."""
FILE_BYTES = 1024
GRACE_S = 5.0
REPIN_S = 30.0
MAX_SUPERSEDED = 4096
MAX_PINS = 4096
SHORT_PIN_S = 60.0
"""A longer pin is worth writing its file's row for."""
FOR_REPAIR = b"for repair/"
"""Starts the holder of a pin that gives way to saves which have no room. Repair can go on from a newer version."""
FOR_HISTORY = b"for history/"
"""Starts the holder of a pin that lasts until its version is on the shelf. Those have their own bound."""

CopyKey = tuple[bytes, int]
"""A version's id and a share number."""
EMPTY_STATE = FileState()


def key_of(copy: Copy) -> CopyKey:
    return copy.header.id, copy.share


def _counted(pins: Iterable[tuple[bytes, bytes]]) -> int:
    return sum(not holder.startswith(FOR_HISTORY) for _, holder in pins)


def state_of(row: Row | None) -> FileState:
    return FileState.decode(bytes(row.state)) if row else EMPTY_STATE


class Version(msgspec.Struct, eq=False, gc=False):
    copy: Copy
    tree: Tree
    packs: frozenset[int]
    """At least those that its tree uses."""
    superseded_at: float | None = None
    """Its grace counts from this, which just after a start may lie ahead."""
    replayable: bool = True
    """Whether recovery would have it: it is in its file's row, or was made after that was written."""
    left_day: int = 0
    """When it was superseded: see `holding.py`. 0 if that was before its row was written."""
    is_new: bool = False
    """It is known to have come since the start, so none of its pins is lost."""

    @property
    def rooted(self) -> Rooted:
        return self.tree, height(self.copy.header.chunks)

    def check_root(self) -> None:
        if (self.tree.hash if self.tree else EMPTY) != self.copy.header.root:
            raise ValueError("a delta must lead to its version's root")


class File:
    __slots__ = (
        "changed_in",
        "charged",
        "charges",
        "frame",
        "index",
        "known",
        "needs",
        "pins",
        "size",
        "state",
        "used",
        "versions",
    )

    def __init__(self, index: bytes, raw: bytes) -> None:
        self.index = index
        self.known = bool(raw)
        """Otherwise it may have a grave, for which nobody has looked yet."""
        self.frame = 0
        """The log frame that makes the state durable, together with the checkpoint `needs`."""
        self.needs = 0
        self.changed_in = 0
        """The checkpoint that writes its newest change."""
        self.take_row(raw)

    def take_row(self, raw: bytes) -> None:
        row = decode_row(raw) if raw else None
        self.state = state_of(row)
        self.charges = row.charges if row else {}
        self.charged, self.used, self.size = self.charges, row.used if row else {}, len(raw) + FILE_BYTES
        """As of its row."""
        self.pins: Pins = dict(row.pins) if row else {}
        """When each ends. A row with pins is decoded at the start, when the store's clock shows zero."""
        self.versions: dict[CopyKey, Version] = {}
        if row:
            copies = self.state.copies + (FileState.decode(row.pinned).copies if row.pinned else ())
            packs = frozenset(row.used)
            for at, (copy, (tree, _)) in enumerate(zip(copies, trees.decode(row.trees), strict=True)):
                self.versions[key_of(copy)] = Version(copy, tree, packs, None if at < len(self.state.copies) else 0.0)

    def is_pinned(self, version_id: bytes) -> bool:
        return any(pinned == version_id for pinned, _ in self.pins)

    def has_on_disk(self, version_id: bytes) -> bool:
        """For one without pins. A checkpoint leaves it out once it is superseded, even the one that ends a recovery."""
        return all(version.replayable for key, version in self.versions.items() if key[0] == version_id)

    def is_only_held(self, version: Version, now: float, reader: bytes = b"") -> bool:
        """Whether nothing but history keeps it. Its records are still open, so they must not be served as they are.

        Given a `reader`, only that one's pins count. Its read cap may be newer than the save that removed some text.
        """
        header, since = version.copy.header, version.superseded_at
        if since is None or not (header.history or reader) or now < since + GRACE_S:
            return False
        return not _counted(pin for pin in self.pins if pin[0] == header.id and pin[1].startswith(reader))

    def lasting(self) -> list[Version]:
        """The versions that belong in its row: the state's, and then the pinned ones."""
        held = [self.versions[key_of(copy)] for copy in self.state.copies]
        pinned = {version_id for version_id, _ in self.pins}
        others = self.versions.values() if pinned else ()
        return held + [other for other in others if other.superseded_at is not None and other.copy.header.id in pinned]

    def can_replay(self, state: FileState, delta: Delta | None) -> bool:
        """Whether recovery would have the copies that a new state is made from. Raises KeyError if one is gone."""
        versions, replayable = self.versions, True
        for copy in state.copies:
            if not (delta and copy.header.id == delta.version and copy.share == delta.share):
                replayable &= versions[copy.header.id, copy.share].replayable
        if delta and delta.base:
            replayable &= versions[delta.base, delta.share].replayable
        if delta:
            for other, _ in delta.grafts:
                replayable &= versions[other, delta.share].replayable
        return replayable

    def _subtree(self, version_id: bytes | None, share: int, level: int, index: int) -> Tree:
        version = self.versions.get((version_id or b"", share))
        return trees.descend(*version.rooted, level, index) if version else None

    def derive(self, copy: Copy, delta: Delta, blocks: dict[Node, Block]) -> Version:
        """The version that a delta makes, given its chunks as they have been laid out."""
        tiles: dict[Node, Tree | bytes] = {**delta.kept, **blocks}
        for first, count in delta.holes:
            tiles |= dict.fromkeys(cover(first, count))
        base, top = self.versions.get((delta.base or b"", delta.share)), height(delta.chunks)
        packs = base.packs if base else frozenset()
        for other, node in delta.grafts:
            tiles[node] = trees.with_hash(self._subtree(other, delta.share, *node), delta.kept[node])
            packs |= source.packs if (source := self.versions.get((other, delta.share))) else packs
        for block in blocks.values():
            if block.records >> OFFSET_BITS not in packs:
                packs |= {block.records >> OFFSET_BITS}
        old = base.tree if base else None
        if base and base.copy.header.chunks != delta.chunks:
            old = trees.descend(*base.rooted, top, 0)
        return Version(copy, trees.build(old, top, delta.chunks, tiles), packs)


class Files:
    def __init__(self, heads: Heads, read_row: Callable[[bytes], Awaitable[bytes]]) -> None:
        self._heads = heads
        self._read_row = read_row
        self._idle: OrderedDict[bytes, File] = OrderedDict()
        self._idle_bytes = 0
        self.busy: dict[bytes, File] = {}
        """Files with unwritten changes, superseded versions or pins, which must stay decoded."""
        self.dirty: dict[bytes, File] = {}
        self.written = 0
        """The last checkpoint whose rows are on disk."""
        self.next_checkpoint = 1
        self._pinned: dict[File, None] = {}
        self._pin_count = 0
        self.repin_until = REPIN_S
        self.superseded: deque[tuple[float, File, CopyKey]] = deque()

    def cached(self, index: bytes) -> File | None:
        return self.busy.get(index) or self._idle.get(index)

    def use(self, index: bytes) -> File | None:
        """The same, and it then stays for longer."""
        if file := self.busy.get(index):
            return file
        if file := self._idle.get(index):
            self._idle.move_to_end(index)
        return file

    async def load(self, index: bytes) -> File:
        """Good until the caller next suspends, or loads another."""
        if file := self.use(index):
            return file
        raw = await self._read_row(index)
        if file := self.use(index):
            return file
        file = File(index, raw)
        if file.pins:  # Only at the start, since it then stays busy.
            self.busy[index], self._pinned[file] = file, None
            self._pin_count += _counted(file.pins)
        else:
            self._rest(file)
        return file

    def exhume(self, file: File, grave: bytes) -> File:
        """Given what the graves have of the file at this instant."""
        if grave and not file.known:
            self._hold(file)
            file.take_row(grave)
            self.settle(file)
        file.known = True
        return file

    def _rest(self, file: File) -> None:
        while self._idle and self._idle_bytes + file.size > CACHED_BYTES:
            self._idle_bytes -= self._idle.popitem(last=False)[1].size
        self._idle[file.index] = file
        self._idle_bytes += file.size

    def _hold(self, file: File) -> None:
        if self._idle.pop(file.index, None):
            self._idle_bytes -= file.size
        self.busy[file.index] = file

    def touch(self, file: File) -> None:
        """Have the next checkpoint write this file."""
        if file.changed_in != self.next_checkpoint:
            file.changed_in = self.next_checkpoint
            self.dirty[file.index] = file
            self._hold(file)

    def touch_all(self) -> None:
        for file in *self.busy.values(), *self._idle.values():
            self.touch(file)

    def settle(self, file: File) -> None:
        plain = len(file.versions) == len(file.state.copies) and not file.pins
        if plain and file.changed_in <= self.written and self.busy.get(file.index) is file:
            del self.busy[file.index]
            self._rest(file)

    def change(self, file: File, number: int, state: FileState, made: Version | None, now: float, day: int) -> None:
        """A copy for which there is no version gets one with nothing in it. Only a damaged log brings that about."""
        versions = file.versions
        leaving: dict[CopyKey, None] = {}
        for copy in file.state.copies:
            leaving[copy.header.id, copy.share] = None
        if made:
            key = made.copy.header.id, made.copy.share
            versions[key], leaving[key], made.is_new = made, None, now > 0
        for copy in state.copies:
            key = copy.header.id, copy.share
            leaving.pop(key, None)
            if not (version := versions.get(key)):
                version = versions[key] = Version(copy, trees.with_hash(None, copy.header.root), frozenset())
            version.copy, version.superseded_at, version.replayable = copy, None, True
        for key in leaving:
            since = now if versions[key].is_new else max(now, self.repin_until - GRACE_S)
            versions[key].superseded_at, versions[key].left_day = since, day
            self.superseded.append((since, file, key))
        file.state, file.known = state, True
        self.recharge(file)
        self._heads.change(file.index, number, state)
        self.touch(file)

    def recharge(self, file: File) -> None:
        if (charges := file.state.charges()) != file.charges:
            self._heads.charge(charges, 1)
            self._heads.charge(file.charges, -1)
            file.charges = charges
            self.touch(file)

    def pin(self, file: File, version_id: bytes, holder: bytes, until: float) -> bool:
        pin = version_id, holder
        if pin not in file.pins and self._pin_count >= MAX_PINS and _counted([pin]):
            return False
        if holder.startswith(FOR_HISTORY) and not file.is_pinned(version_id) and not file.has_on_disk(version_id):
            self.touch(file)
        self._pin_count += pin not in file.pins and _counted([pin])
        file.pins[pin], self._pinned[file] = until, None
        self._hold(file)
        return True

    def touch_pinned(self) -> None:
        """A short pin is not worth writing a row for, until the store is about to close."""
        for file in self._pinned:
            self.touch(file)

    @property
    def expiring(self) -> bool:
        return bool(self.superseded or self._pinned)

    def expire(self, now: float) -> None:
        """Forget superseded versions that are too old or too many."""
        queue = self.superseded
        while queue and (queue[0][0] + GRACE_S <= now or len(queue) > MAX_SUPERSEDED):
            since, file, key = queue.popleft()
            version = file.versions.get(key)
            if version and version.superseded_at == since and not file.is_pinned(key[0]):
                del file.versions[key]
                self.settle(file)

    def end_repinning(self, now: float) -> None:
        """What was to stay for that gets only the usual grace."""
        self.repin_until = now
        for since, file, key in self.superseded:
            if since > now and (version := file.versions.get(key)) and version.superseded_at == since:
                version.superseded_at = now
        self.superseded = deque((min(since, now), file, key) for since, file, key in self.superseded)

    def drop_repair_pins(self, now: float) -> bool:
        for file in self._pinned:
            file.pins |= {pin: now for pin in file.pins if pin[1].startswith(FOR_REPAIR)}
        return self.expire_pins(now)

    def expire_pins(self, now: float) -> bool:
        """Whether that has changed some row."""
        changed = False
        for file in [file for file in self._pinned if min(file.pins.values()) <= now]:
            before, file.pins = file.pins, {pin: until for pin, until in file.pins.items() if until > now}
            self._pin_count -= _counted(before) - _counted(file.pins)
            if not file.pins:
                del self._pinned[file]
            freed = {version_id for version_id, _ in before if not file.is_pinned(version_id)}
            for key, version in file.versions.items():
                if key[0] in freed and version.superseded_at is not None:
                    self.superseded.append((version.superseded_at, file, key))
            if file.changed_in > self.written or self._heads.get(file.index).flags & PINNED:
                self.touch(file)
                changed = True
            self.settle(file)
        return changed

    def uses(self, pack: int) -> bool:
        """Whether some version in memory needs a pack, whatever the rows say."""
        return any(pack in version.packs for file in self.busy.values() for version in file.versions.values())
