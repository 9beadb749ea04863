"""Taking in what releases before 0.8.0 have carried for a missing data folder.

In a new era, they copied each save on a substitute folder into the key folder: its state to the log of `key_notes.py`,
and its shares to a file of their own. Such a file has a version, and then what each further one changed. An entry is a
head and then records. The head was written last, so a torn entry has none.
"""

from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership import adoption
from tenfold.protocol.membership.eras import ERA_SEQUENCES, Reach
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.membership import doubts
from tenfold.server.membership.key_notes import Changed, Joined, bodies_in
from tenfold.server.serving.shares import Shares, Step
from tenfold.store.disk import Disk
from tenfold.store.store import Delta, DiskFullError, Extent

_PREFIX = "share-"
_MAX_HEAD_BYTES = 16 << 20


class _Head(msgspec.Struct, array_like=True):
    header: bytes
    share: int
    spans: list[Span]
    """The chunks whose records follow."""
    is_change: bool
    """The other chunks are those of the entry before. Otherwise they are holes."""


class _Entry(NamedTuple):
    head: _Head
    header: Header
    records_at: int


def reach_after(reach: Reach, joins: Sequence[Joined]) -> Reach:
    """With their log, a folder that has returned stands where its substitutes stood."""
    for join in joins:
        slot = reach.slot if join.slot == NO_SLOT else join.slot
        reach = reach.after_join(slot, join.era, join.sealed, stayed=join.stayed)
    return reach


class Carried:
    def __init__(self, shares: Shares, keys: Disk) -> None:
        self._shares = shares
        self._store = shares.store
        self._disk = keys
        self.waiting_bytes = 0
        """Of the shares for which the data folder has had no room."""

    async def take_states(self, log: Sequence[Joined | Changed]) -> None:
        """No substitute has acknowledged a version of an earlier era, and a doubt about one could block the file."""

        def with_logged(index: bytes, logged: FileState, before: FileState) -> FileState:
            least = min((join.era for join in joins if join.group.holds(index)), default=0) * ERA_SEQUENCES
            copies = tuple(copy for copy in logged.copies if copy.header.sequence >= least)
            logged = replace(logged, copies=copies, doubts=tuple(one for one in logged.doubts if one.sequence >= least))
            after = adoption.adopt(before, index, [logged])
            for header in adoption.unsettled(before, after, [logged]):
                doubts.open_lost_case(self._store, header)
            return after

        joins = [one for one in log if isinstance(one, Joined) and one.era]
        for index, raw in {one.index: one.state for one in log if isinstance(one, Changed)}.items():
            await self._shares.learn(index, partial(with_logged, index, FileState.decode(raw)))

    async def take_shares(self) -> None:
        """Each file goes once the data folder has its shares. Those that do not fit stay for the next call."""
        disk, waiting_bytes = self._disk, 0
        with suppress(OSError):  # The guard reports a key folder that cannot be read.
            for name in sorted((name for name in disk.names() if name.startswith(_PREFIX)), key=disk.size):
                try:
                    await self._take_file(name)
                    await disk.run(partial(disk.remove, name))
                except (DiskFullError, OSError):
                    waiting_bytes += disk.size(name)
        self.waiting_bytes = waiting_bytes

    async def _take_file(self, name: str) -> None:
        """The newest versions, back to the saved one."""
        entries = await self._disk.run(partial(self._entries, name))
        floor = max((entry.header.saved for entry in entries), default=None)
        for number, entry in sorted(enumerate(entries), key=lambda one: one[1].header.version):
            if floor is not None and entry.header.version >= floor:
                with suppress(Refusal):
                    await self._take(name, entries[: number + 1])

    def _entries(self, name: str) -> list[_Entry]:
        entries, at = [], 0
        with suppress(Refusal):
            while length := min(int.from_bytes(self._disk.read(name, at, 4), "little"), _MAX_HEAD_BYTES):
                if not (body := next(bodies_in(self._disk.read(name, at, 8 + length)), None)):
                    break
                head = msgspec.msgpack.decode(body, type=_Head)
                entries.append(_Entry(head, Header.parse(head.header), at + 8 + length))
                at = entries[-1].records_at + tree.total(head.spans) * RECORD_BYTES
        return entries

    async def _take(self, name: str, entries: Sequence[_Entry]) -> None:
        """The version of the last entry. Nothing has been validated yet."""
        store, share, header = self._store, entries[-1].head.share, self._shares.header(entries[-1].head.header)
        state = await store.load(header.index)
        if state.copy(header.id, share) or header.version < state.floor():
            return
        self._shares.check_header(state, header)
        size = min(self._disk.size(name), header.chunks * RECORD_BYTES)
        if store.free_bytes - size < reserved_bytes(store) // 2:  # Edits and deletions need the rest.
            raise DiskFullError("the data folder has no room for it")
        extents: list[Extent] = []
        written: dict[Node, bytes] = {}
        try:
            async for first, records in self._records(name, entries):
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

    async def _records(self, name: str, entries: Sequence[_Entry]) -> AsyncIterator[tuple[int, bytes]]:
        """Runs that make up the version of the last entry, each with its first chunk. The rest is holes."""
        wanted = tree.merge([(0, entries[-1].header.chunks)])
        for head, header, offset in reversed(entries):
            wanted = tree.clip(wanted, 0, header.chunks)
            for start, length in head.spans:
                for begin, count in tree.clip(wanted, start, length):
                    for first in range(begin, begin + count, MAX_RUN_CHUNKS):
                        at = offset + (first - start) * RECORD_BYTES
                        size = min(MAX_RUN_CHUNKS, begin + count - first) * RECORD_BYTES
                        yield first, await self._disk.run(partial(self._disk.read, name, at, size))
                offset += length * RECORD_BYTES
            wanted = tree.subtract(wanted, head.spans)
            if not (wanted and head.is_change):
                return
