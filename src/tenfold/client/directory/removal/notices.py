"""Telling those who have only a cap that its file or directory has been removed. They cannot read the row that says so.

The *notice* is a section of the header. With it a file takes no edit and a directory no new name, since those would
land in a trash (`write/removed.py`). It also keeps a synced folder from taking the freeing of a tree for deletions.

- All that a cap which was handed out leads to gets it just after it has gone to the trash.
- Any directory gets it by the very save that discards its names for good. So no reader sees them go without it.
- It is lifted before a tree leaves the trash, and again afterwards, since the remover may have been slow. A remover
  that is slower still finds the tree gone from the trash, and lifts it itself. That of a directory which is being freed
  is lifted only afterwards, since the freeing may have won.

A save that comes before the notice changes the entry's fingerprint, and so brings it back (`trash/fingerprints.py`).
`model/removal_notices.py` checks these rules.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import Stamp
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.write import removed
from tenfold.client.write.draft import Draft
from tenfold.client.write.removed import ENDING, TRASHED
from tenfold.errors import BygoneError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.features import PROTOCOL_6


def is_removed(header: Header) -> bool:
    return bool(header.section(Tag.REMOVED) or header.section(Tag.EMPTIED))


async def add(draft: Draft) -> None:
    draft.sections[Tag.REMOVED] = ENDING


async def due(session: Session, tree: dict[Stamp, Entry]) -> list[Cap]:
    """What is to get a notice when this tree is removed, from the top down. What has another name lives on.

    Release 0.7.0 lifts only the notices of directories, so while it may take part no file gets one.
    """
    given = {stamp.names for stamp, entry in tree.items() if entry.is_given and entry.counted}
    kinds = {Kind.DIRECTORY, *[Kind.FILE] * (PROTOCOL_6 in session.peers.groups.roster.features)}
    reached = [
        (stamp.names, entry)
        for stamp, entry in tree.items()
        if entry.counted and not given.isdisjoint(stamp.names[:depth] for depth in range(len(stamp.names) + 1))
    ]
    linked = [(stamp.names, entry) for stamp, entry in tree.items() if entry.register and reached]
    staying = [names for names, entry in linked if await has_other_names(session, entry)]
    return [
        entry.write_cap
        for names, entry in reached
        if entry.kind in kinds and not any(names[: len(one)] == one for one in staying)
    ]


async def post(session: Session, caps: list[Cap], holder: Cap, top: Entry) -> None:
    """For an entry that has just lost its name in `holder`. The removal stands whether or not this works."""

    async def post_on(cap: Cap) -> None:
        with suppress(TenfoldError):
            await _change(session, b"", TRASHED, cap)

    async def is_in_trash() -> bool:
        if any(map(top.names_same, (await Table(session, holder).listing()).hidden)):
            return True
        with suppress(NotFoundError):
            _, entries, hidden = await Table(session, trash_cap(holder.write_cap())).listing()
            return any(map(top.names_same, entries + hidden))
        return False

    if caps:
        for are_directories in True, False:  # A restore looks for files' notices in directories that have one.
            await each([cap for cap in caps if cap.directory == are_directories], post_on)
        with suppress(TenfoldError):
            if not await is_in_trash():
                await _lift(session, top, TRASHED)


@asynccontextmanager
async def lifted(session: Session, top: Entry) -> AsyncIterator[None]:
    """Around the move that takes an entry out of a trash."""
    await lift(session, top)
    yield
    with suppress(TenfoldError):
        await _lift(session, top, TRASHED, ENDING)


async def lift_after_move(session: Session, source: Cap, moved: Entry) -> None:
    """Caps reach into the trash, so a plain move may have taken a directory out of a removed tree."""
    seen = session.file(source).last_seen
    is_from_removed = seen and seen.header and is_removed(Header.parse(seen.header))
    if is_from_removed or (moved.given and moved.kind is Kind.DIRECTORY):
        with suppress(TenfoldError):
            await _lift(session, moved, TRASHED)


async def lift(session: Session, top: Entry) -> bool:
    """Lets the entry, and all that lives under it, take saves again. Returns whether anything refused them."""
    with preparing():
        return await _lift(session, top, TRASHED)


async def _lift(session: Session, top: Entry, *notices: bytes) -> bool:
    """A directory loses its marks after its files, so a repeat finds those that are left."""

    async def lift_from(cap: Cap) -> None:
        with suppress(NotFoundError, BygoneError):
            header = await session.file(cap).own_header()
            if (notice := header.section(Tag.REMOVED)) in notices or header.section(Tag.MOVED_OUT):
                await _change(session, notice if notice in notices else None, b"", cap)
                were_marked.append(cap)

    async def visit(directory: Cap) -> list[Entry]:
        with suppress(NotFoundError, BygoneError):
            entries = (await (table := Table(session, directory)).listing()).entries
            header = await table.file.own_header()
            is_marked = header.section(Tag.REMOVED) or header.section(Tag.MOVED_OUT)
            files = [one for one in entries if one.kind is Kind.FILE and one.counted and (is_marked or one.is_given)]
            await each([one.write_cap for one in files], lift_from)
            if is_marked:
                await lift_from(directory)
            return entries
        return []

    were_marked: list[Cap] = []
    if top.kind is Kind.FILE and (top.counted or top.former_register):
        await lift_from(top.caps[0])
    entries, entered = [top], set[Cap]()
    while level := [one.cap for one in entries if one.cap and one.kind is Kind.DIRECTORY and one.counted]:
        entered.update(level)
        entries = [one for below in await each(level, visit) for one in below if one.cap not in entered]
    return bool(were_marked)


async def lift_if_stale(session: Session, holder: Cap, directory: Cap) -> None:
    """When its cap is handed out again. Release 0.6.0 restores a directory without lifting its notice."""
    with suppress(TenfoldError):
        notice = (await session.file(directory).own_header()).section(Tag.REMOVED)
        if notice and not is_removed(await session.file(holder).own_header()):
            await _change(session, notice, b"", directory)


async def _change(session: Session, old: bytes | None, new: bytes, cap: Cap) -> None:
    """Without a new notice, the file is no longer closed by a move either."""

    async def change(draft: Draft) -> None:
        if not cap.directory:
            draft.stand_for_base()
        if draft.snapshot and draft.snapshot.header.section(Tag.REMOVED) == old:
            draft.sections[Tag.REMOVED] = new
        if not new and await removed.is_moved_out(cap, draft, session.file, session.peers.host):
            del draft.sections[Tag.MOVED_OUT]

    async def keep(rows: Rows) -> None:
        pass

    if cap.directory:
        await Table(session, cap).edit(keep, check=change)
    else:
        await session.file(cap).edit(change, itself=True)
    session.hints.announce(cap.index, session.hints.logged & {cap})
