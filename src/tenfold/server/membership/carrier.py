"""Carries shares from a substitute data folder to the one that it stands in for, by way of the key folder.

A substitute may be hidden or gone once the real disk is back. If eight or more return together, the files that were
saved meanwhile would have no three shares. So each share whose header `rollback_guard.py` logs is copied too, before
it is acknowledged, and a version whose copy would not fit is refused. All is validated when it is taken in.

An edit that is stored and not copied would hide the file's last save. So its room is taken before it is stored.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from weakref import WeakValueDictionary

from tenfold.base.waiting import wait
from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import NO_VERSION, Header, Version, index_in
from tenfold.format.tree import Node, Span
from tenfold.peers.diff import difference
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES, Copy, FileState
from tenfold.protocol.wire.message import Message
from tenfold.protocol.wire.messages import Commit, Stored, Write
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.membership.carried import PREFIX, Carried, Head, runs_of
from tenfold.server.membership.rollback_guard import RollbackGuard
from tenfold.server.serving.connection import Connection, Handler
from tenfold.server.serving.shares import Shares, Step
from tenfold.store.disk import Disk
from tenfold.store.store import Delta, DiskFullError, Extent, StoreError

log = logging.getLogger(__name__)

DISK_PART = 2
"""The copies take at most one part in this many of the room that the key folder's disk has.

New files and growth stop at half of that, which leaves room for edits.
"""
SLACK_BYTES = 64 << 10
"""A file's copies are written afresh once they take this much more than twice its share."""
_MAX_RESERVED_CHUNKS = 8192
_SPAN_BYTES = 8
_PAGE = 1024
_REST_S = 0.05
_RETRY_S = 30.0
_PIN_S = 2.0
_TIDY_S = 2.0
_PROMISE_S = 60.0


class _NoRoomError(OSError):
    pass


def _no_room() -> Refusal:
    return Refusal(Reason.DISK_FULL, "there is no room beside this server's keys to keep it for a missing disk")


def _most_bytes(request: Write | Commit, header: Header) -> int:
    """Of the entry that a save would add. A commit does not say how much has changed."""
    chunks = min(header.chunks, _MAX_RESERVED_CHUNKS)
    if isinstance(request, Write):
        written = sum(len(records) for _, records in request.runs) // RECORD_BYTES
        chunks = min(chunks, written + tree.total(request.holes))
    return len(header.raw) + chunks * (RECORD_BYTES + _SPAN_BYTES) + FILE_OVERHEAD_BYTES


class Carrier:
    def __init__(self, shares: Shares, guard: RollbackGuard, keys: Disk) -> None:
        self._shares = shares
        self._store = shares.store
        self._guard = guard
        self._disk = keys
        self._now = shares.peers.host.now
        self._files: dict[bytes, list[Carried]] = {}
        """What the data folder has had too. Only each file's last is added to."""
        self._turns: WeakValueDictionary[bytes, asyncio.Lock] = WeakValueDictionary()
        self._bytes = 0
        self._promised: dict[bytes, tuple[int, float]] = {}
        """For files that are being saved: by how much their copies will grow, and when that was last admitted."""
        self._roomless: list[Header] = []
        """The versions that are being offered, and for which no room could be taken."""
        self._seen_up_to = 0
        self._untaken: list[Carried] = []
        """What the data folder has yet to take, smallest first."""
        self._running = False
        self.left_behind: set[bytes] = set()
        """Files whose newest shares could not be copied."""

    @property
    def waiting_bytes(self) -> int:
        """Of the copies for which the data folder has had no room."""
        return sum(carried.size for carried in self._untaken)

    @property
    def stranded_files(self) -> int:
        """At least one while no new file is admitted, since the advice is the same."""
        is_full = self._guard.is_logging and self._bytes + SLACK_BYTES > self._limit_bytes() // 2
        return max(len(self.left_behind), int(self._guard.has_given_up or is_full))

    def admit(self, header: Header, added_chunks: int) -> None:
        """Refuses a version that the real disk would not get."""
        index, now = header.index, self._now()
        if header.deleted or not (self._guard.is_logging and 0 < self._guard.logged_from(index) <= header.sequence):
            return
        if header in self._roomless:
            raise _no_room()
        self._promised = {
            other: (size, at)
            for other, (size, at) in self._promised.items()
            if other != index and (now < at + _PROMISE_S or other in self._turns)
        }
        own, limit = self._files.get(index, []), self._limit_bytes()
        own_bytes, share_bytes = sum(one.size for one in own), header.chunks * RECORD_BYTES + FILE_OVERHEAD_BYTES
        others = self._bytes - own_bytes + sum(size for size, _ in self._promised.values())
        grows = all(entry.chunks < header.chunks for one in own for entry in one.entries[-1:])
        # The file's present copy gives its room up only once a fresh one is durable.
        room = min(limit - others, self._disk.free_bytes())
        if self._fresh_bytes(header, added_chunks) > room or (grows and others + share_bytes > limit // 2):
            raise _no_room()
        self._promised[index] = max(0, share_bytes - own_bytes), now

    def _fresh_bytes(self, header: Header, added_chunks: int) -> int:
        """Of a fresh copy with this version, and those before it that the file would keep."""
        index, least = header.index, self._guard.logged_from(header.index)
        copies = self._store.head(index).copies
        kept = [copy for copy in copies if copy.header.sequence >= least and copy.header.version >= header.saved]
        first = kept[0].header if kept else header
        chunks = max(first.chunks, header.chunks) + sum(copy.added_chunks for copy in kept[1:]) + added_chunks
        return chunks * RECORD_BYTES + FILE_OVERHEAD_BYTES

    def keeping(self, handler: Handler, signed: str) -> Handler:
        """Holds a reply back until the real disk would get all that it tells of, even after a power cut.

        `signed` is the request's field that names the file.
        """

        async def keep(peer: Connection, request: Message) -> Message:
            reply = await handler(peer, request)
            index = index_in(getattr(request, signed))
            if self._running and self._guard.logs(index, await self._store.peek(index)):
                await self._carry(index)
                await self._guard.flush()
                if isinstance(reply, Stored) and reply.acknowledged:
                    self._check_carried(self._shares.header(getattr(request, signed)))
            return reply

        async def keep_with_room(peer: Connection, request: Message) -> Message:
            if not isinstance(request, Write | Commit):
                return await keep(peer, request)
            async with self._room_for(request):
                return await keep(peer, request)

        return lambda peer, request: (keep_with_room if self._guard.is_logging else handler)(peer, request)

    @asynccontextmanager
    async def _room_for(self, request: Write | Commit) -> AsyncIterator[None]:
        header, last, is_roomless = self._shares.header(request.header), None, False
        try:
            async with self._turn(header.index):
                if own := self._files.get(header.index):
                    size = _most_bytes(request, header)
                    if not (is_roomless := size > self._disk.free_bytes()):
                        try:
                            await (last := own[-1]).reserve(size)
                        except OSError:
                            is_roomless = True
                self._roomless += [header] * is_roomless
            yield
        finally:
            if is_roomless:
                self._roomless.remove(header)
            async with self._turn(header.index):
                if last and last in self._files.get(header.index, ()):
                    with suppress(OSError):
                        await last.release()

    def _check_carried(self, header: Header) -> None:
        """The room may have gone since the version was admitted. The log alone is enough for a deletion."""
        if header.index in self.left_behind and not header.deleted:
            raise _no_room()

    async def take_in(self) -> None:
        """Store the copies that the data folder lacks, if they fit. Call it at a start, before the server answers."""
        if not (self._untaken or self._files):
            with suppress(OSError):  # The guard reports a key folder that cannot be read.
                names = sorted((name for name in self._disk.names() if name.startswith(PREFIX)), key=self._disk.size)
                self._untaken = [Carried(self._disk, name) for name in names]
        floors = {index: state.floor() for index, state in self._guard.substituted()}
        for carried in list(self._untaken):
            with suppress(DiskFullError, OSError):
                await carried.load()
                await self._take_all(carried, floors.get(carried.index, NO_VERSION))
                async with self._turn(carried.index):
                    self._untaken.remove(carried)
                    self._files.setdefault(carried.index, []).insert(0, carried)
                    self._bytes += carried.size

    async def run(self) -> None:
        """Call it once the guard has begun its run."""
        self._running, retry_at = True, self._now() + _RETRY_S
        with suppress(StoreError):
            while True:
                self._guard.logged.clear()
                if self._untaken and self._now() > retry_at:
                    await self.take_in()
                    retry_at = self._now() + _RETRY_S
                await self.catch_up()
                await (wait(self._guard.logged, _TIDY_S) if self._files or self._untaken else self._guard.logged.wait())
                await asyncio.sleep(_REST_S)

    async def catch_up(self) -> None:
        """With what repair has brought. Call it before the server stops, too."""
        if not self._running:
            return
        with suppress(StoreError):
            last = self._store.change_number
            while (
                self._guard.is_logging
                and self._seen_up_to < last
                and (changes := self._store.changes(self._seen_up_to, _PAGE))
            ):
                for number, index, _ in changes:
                    await self._carry(index)
                    self._seen_up_to = number
                await asyncio.sleep(0)
            if not (self._guard.is_logging or self._guard.has_given_up):
                self.left_behind.clear()
                for index in list(self._files):
                    await self._carry(index)

    # ---- Out ----

    def _limit_bytes(self) -> int:
        return (self._bytes + self._disk.free_bytes()) // DISK_PART

    def _turn(self, index: bytes) -> asyncio.Lock:
        return self._turns.setdefault(index, asyncio.Lock())

    async def _carry(self, index: bytes) -> None:
        async with self._turn(index):
            try:
                while not await self._try_to_carry(index):
                    pass
                self.left_behind.discard(index)
            except OSError as error:
                if not self.left_behind:
                    log.error("cannot keep shares in the server's own folder", extra={"cause": str(error)})
                self.left_behind.add(index)
            self._promised.pop(index, None)

    async def _try_to_carry(self, index: bytes) -> bool:
        """False if a copy was replaced or found rotten meanwhile."""
        state, least = await self._store.peek(index), self._guard.logged_from(index)
        # A mere claim gets an old file logged. Its old versions were never admitted, or acknowledged here.
        new = [copy for copy in state.copies if copy.header.sequence >= least]
        if not (new and self._guard.logs(index, state)) or state.final_deletion():
            await self._remove(index, keeping=0)
        elif copies := [copy for copy in new if not copy.missing]:
            try:
                await self._add_all(index, copies)
            except Refusal as refusal:
                if (await self._store.peek(index)).copies == state.copies:
                    raise OSError(refusal.detail) from refusal
                return False
        return True

    async def _add_all(self, index: bytes, copies: Sequence[Copy]) -> None:
        """What they replace goes only once they are durable. `admit` has seen to the room for that moment."""
        if last := next(reversed(self._files.get(index, ())), None):
            share_bytes = max(copy.header.chunks for copy in copies) * RECORD_BYTES
            if last.size <= 2 * share_bytes + SLACK_BYTES:
                with suppress(_NoRoomError):
                    return await self._add_to(last, copies)
        fresh = Carried.new(self._disk, index)
        self._files.setdefault(index, []).append(fresh)
        try:
            await self._add_to(fresh, copies)
        except OSError:
            await self._discard(fresh)
            if not last:
                raise
            await self._add_to(last, copies, in_reserve=True)

    async def _add_to(self, carried: Carried, copies: Sequence[Copy], *, in_reserve: bool = False) -> None:
        for copy in copies:
            if not carried.has(copy.header.id, copy.share):
                head = await self._head(carried, copy)
                replaced = sum(one.size for one in self._files[carried.index] if one is not carried)
                fits = self._bytes - replaced + head.size <= self._limit_bytes()
                if not (carried.has_reserved(head.size) if in_reserve else fits):
                    raise _NoRoomError("there is too little room")
                await carried.append(head, self._records(copy, head.spans))
                self._bytes += head.size
        await self._remove(carried.index, keeping=1)

    async def _head(self, carried: Carried, copy: Copy) -> Head:
        """For the difference from the last entry, if the store still has that version."""
        header, last = copy.header, carried.entries[-1] if carried.entries else None
        base = self._store.copy(header.index, last.version, copy.share) if last and last.share == copy.share else None
        new, old = self._shares.side(copy), self._shares.side(base) if base and not base.missing else None
        everything = tree.merge([(0, header.chunks)])
        spans = await difference(new, old, everything)
        if old:
            spans = tree.merge([*spans, *await difference(old, new, everything)])  # New holes show only this way.
        return Head(header.raw, copy.share, spans, is_change=old is not None)

    async def _records(self, copy: Copy, spans: Sequence[Span]) -> AsyncIterator[bytes]:
        for number, (first, count) in enumerate(runs_of(spans)):
            if number:
                self._store.pin(copy.header.index, copy.header.id, _PIN_S)  # A busy file would never be copied whole.
            yield (await self._shares.records(copy, first, count))[0]

    async def _remove(self, index: bytes, *, keeping: int) -> None:
        while len(self._files.get(index, ())) > keeping:
            await self._discard(self._files[index][0])

    async def _discard(self, carried: Carried) -> None:
        with suppress(FileNotFoundError):
            await self._disk.run(partial(self._disk.remove, carried.name))
        self._bytes -= carried.size
        self._files[carried.index].remove(carried)
        if not self._files[carried.index]:
            del self._files[carried.index]

    # ---- In ----

    async def _take_all(self, carried: Carried, floor: Version) -> None:
        """The newest versions, back to the saved one."""
        wanted = []
        for number, entry in reversed(list(enumerate(carried.entries))):
            with suppress(Refusal):
                head = await carried.head(entry.head_at)
                if head and (header := self._shares.header(head.header)).version >= floor:
                    floor = max(floor, header.saved)
                    wanted.append((number, header))
        for number, header in sorted(wanted, key=lambda one: one[1].version):
            with suppress(Refusal):
                await self._take(carried, number, header)

    async def _take(self, carried: Carried, number: int, header: Header) -> None:
        store, share = self._store, carried.entries[number].share
        state = await store.load(header.index)
        if state.copy(header.id, share) or header.version < state.floor():
            return
        self._shares.check_header(state, header)
        size = min(carried.size, header.chunks * RECORD_BYTES)
        if store.free_bytes - size < reserved_bytes(store) // 2:  # Edits and deletions need the rest.
            raise DiskFullError("the data folder has no room for it")
        extents: list[Extent] = []
        written: dict[Node, bytes] = {}
        try:
            async for first, records in carried.records(number):
                leaves = validate.leaves_of(records, share)
                written |= tree.cover_hashes(first, leaves)
                extents.append(await store.stage(first, records, leaves))
            extents.sort(key=lambda extent: extent.first)
            change = validate.Change(0, header.chunks, [(extent.first, extent.count) for extent in extents])
            change.check(header, b"", written)
            await store.sync_staged(extents)

            def keep(state: FileState) -> Step:
                delta = Delta(header.id, share, header.chunks, None, (), extents, change.holes)
                return accept.with_copy(state, Copy(header, share, header.chunks)), delta

            await self._shares.change(header.index, keep)
            await store.durable(header.index)
        finally:
            store.release(extents)
