"""Which entries of the trash may be deleted to make room in a member's quota, and how much each frees.

An entry goes whole, by one edit of its trash, so one that is restored meanwhile loses nothing. It is passed over if
anything under it is in use, or could not be read.

Of a tree that also has other members' files, only this member's go. That is no edit of the trash, so the tree may be
restored meanwhile. They are therefore first removed like any name, and deleted only if the tree is then still there.
"""

from collections.abc import AsyncGenerator, Set
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.filing import ROWS_AT_ONCE
from tenfold.client.directory.moving import look
from tenfold.client.directory.register import Register
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.session import Session
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash import Restoring, discard
from tenfold.client.directory.trashed import is_bound_for_trash
from tenfold.client.directory.walking import Item, Walk, unfiled_item
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.deed import owner_of
from tenfold.protocol.file.accounting import file_bytes
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES

_WEIGHED_AT_ONCE = 64
_HEADER_BYTES = file_bytes(FILE_OVERHEAD_BYTES)


Piece = tuple[Item, ...]
"""An entry of a trash, and the names that lead from it to what is to go, if that is not all of it."""


class _StaysError(TenfoldError):
    pass


class GivingWay:
    def __init__(self, session: Session, walk: Walk, member: bytes, in_use: Set[bytes]) -> None:
        """`in_use` has indexes. A directory into which a file is being saved is in use too."""
        self._session, self._walk, self._member = session, walk, member
        now_s = session.peers.host.wall_us() // 10**6
        expected = [edge for edge in walk.hidden if edge.entry.state is State.EXPECTED]
        self._in_use = in_use | {
            holder.index for holder, row in expected if row.until_s > now_s or row.write_cap.index in in_use
        }
        self._bytes: dict[Cap | None, int] = {}
        self._foreign: set[Cap | None] = set()
        self._tokens: dict[Cap | None, set[int]] = {}
        """For a file with a register, the names that keep it alive."""

    async def oldest_first(self) -> AsyncGenerator[tuple[Piece, int]]:
        """Each with what it frees once those before it have gone."""
        items = sorted((item for item in self._walk.items if item.label), key=lambda item: item.removed_us)
        waiting: dict[Cap | None, list[Piece]] = {}
        for start in range(0, len(items), _WEIGHED_AT_ONCE):
            batch = items[start : start + _WEIGHED_AT_ONCE]
            for piece, entries in [one for pieces in await each(batch, self._weigh) for one in pieces]:
                freed_bytes, earlier = 0, []
                for entry in entries:
                    (tokens := self._tokens.get(entry.cap, set())).discard(entry.token)
                    if tokens:  # It frees this file only together with a later entry, if at all.
                        waiting.setdefault(entry.cap, []).append(piece)
                    else:
                        freed_bytes, self._bytes[entry.cap] = freed_bytes + self._bytes[entry.cap], 0
                        earlier += waiting.pop(entry.cap, [])
                for one in earlier:
                    yield one, 0
                if freed_bytes:
                    yield piece, freed_bytes

    async def _weigh(self, top: Item) -> list[tuple[Piece, list[Entry]]]:
        """What may go of it, each with the entries that go along."""
        try:
            await each(self._under(top), self._ask)
        except TenfoldError:
            return []
        found, pieces = [], list[Piece]([(top,)])
        for piece in pieces:
            entries, inside = self._under(piece[-1]), piece[-1].inside
            if self._foreign.isdisjoint(entry.cap for entry in entries):
                found.append((piece, entries))
            elif inside:
                pieces += [(*piece, item) for item in self._walk.places[inside.trash] if not item.label]
        return found

    def _under(self, top: Item) -> list[Entry]:
        items, entered = [top], set()
        for item in items:
            if item.entry.counted and (inside := item.inside):
                if inside.trash in entered or inside.trash not in self._walk.places:
                    raise _StaysError
                entered.add(inside.trash)
                items += self._walk.places[inside.trash]
        entries = [item.entry for item in items if item.entry.counted]
        if any(cap.index in self._in_use for entry in entries for cap in entry.caps):
            raise _StaysError
        return entries

    async def _ask(self, entry: Entry) -> None:
        if entry.cap in self._bytes:
            return
        size = 0
        if entry.register:
            tokens = await Register(self._session, entry).tokens()
            if entry.write_cap.directory and tokens != [entry.token]:
                raise _StaysError
            self._tokens.setdefault(entry.cap, set(tokens))
        with suppress(NotFoundError):
            header = await self._session.file(entry.write_cap).own_header()
            if owner_of(header.deed).key != self._member:
                self._foreign.add(entry.cap)
            size = header.chunks * CHUNK_BYTES + _HEADER_BYTES
        self._bytes.setdefault(entry.cap, size)


async def delete_pieces(session: Session, pieces: list[Piece]) -> None:
    inner: dict[Piece, list[Item]] = {}
    for piece in dict.fromkeys(pieces):
        inner.setdefault(piece[:-1], []).append(piece[-1])
    whole = inner.pop((), [])
    for above, items in inner.items():
        for start in range(0, len(items), ROWS_AT_ONCE):
            await _delete_inside(session, above, items[start : start + ROWS_AT_ONCE])
    await discard(session, whole)


async def _delete_inside(session: Session, above: Piece, items: list[Item]) -> None:
    place, holder = items[0].place, Directory(session, items[0].holder)

    async def is_still_removed() -> bool:
        rows = await each(above, lambda item: look(Directory(session, item.edge.holder), item.edge.entry.name))
        return rows == [item.edge.entry for item in above]

    async def remove(rows: Rows) -> None:
        if not await is_still_removed():
            raise _StaysError
        for item in items:
            if await rows.get(item.name) == item.entry:
                await rows.set(item.name, None)
                await rows.trash(item.entry)

    async def here() -> Directory:
        return holder

    _, written, _ = await Table(session, holder.cap).edit(remove)
    removed = [item for row in written if is_bound_for_trash(row) and (item := unfiled_item(place, row))]
    if not removed:
        raise _StaysError
    if await is_still_removed():
        return await discard(session, removed)
    for item in removed:
        await Restoring(session, item).run(here)
