"""Telling those who have only a cap that its file or directory is in a trash. They cannot read the row that says so.

The *notice* is a section of the header. With it a file takes no edit and a directory no new name (`write/removed.py`).
It also keeps a synced folder from taking the freeing of a tree for deletions.

**The notices follow the name, and the row says so until they have.** All that goes to a trash gets one before the
removal returns, and loses it only once the restore has given the name back. If the session dies in between, the next
writer who sees the row does the rest:

| The row | What is due |
|---|---|
| Is hidden, and bound for the trash | Notices, from the top down. Only then is it filed (`trash/filing.py`) |
| Has `is_reopening` | Lifting them. Only then does it lose that mark |

A slow session may post notices after a restore, or lift them after another removal. So each looks at the row again
afterwards, and undoes its work if the name has moved. A save that comes before the notice changes the entry's
fingerprint, so the entry comes back instead of being deleted (`trash/fingerprints.py`). If its remover had died, it
comes back as soon as the next writer has posted the notices.

A directory also gets a notice by the very save that discards its names for good, so no reader sees them go without it.
`model/removal_notices.py` checks these rules.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from itertools import compress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry, Kind
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.register import Register, has_other_names
from tenfold.client.directory.renames.pointers import make_if_new
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import How, trash_cap
from tenfold.client.write import removed
from tenfold.client.write.draft import Draft
from tenfold.client.write.removed import ENDING, TRASHED
from tenfold.errors import BygoneError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.features import PROTOCOL_6

_PASSES = 4
"""How often a session follows a name that others keep removing and restoring. Each of those follows it too."""
_MOST_FAILURES = 16
"""More are taken for an outage, in which each further file would only cost another timeout."""


class _Needless(Exception):
    """Ends an edit without a save."""


def is_removed(header: Header) -> bool:
    return bool(header.section(Tag.REMOVED) or header.section(Tag.EMPTIED))


async def add(draft: Draft) -> None:
    draft.sections[Tag.REMOVED] = ENDING


# ---- Following a name ----


async def after_removal(session: Session, holder: Cap, row: Entry, posted: list[Entry] | None = None) -> list[Entry]:
    """For a row that is bound for the trash. The removal stands whether or not this works.

    Returns the files under it that have got no notice because they have another name. Those that have got one
    only now are added to `posted`.
    """
    chores, linked = session.chores, list[Entry]()
    if row.counted and not row.name.endswith(How.CLOSED):
        async with chores.posting.setdefault(row.name, asyncio.Lock()):
            if row.name not in chores.posted:
                with suppress(TenfoldError):
                    linked = await _follow(session, holder, row, is_trashed=True, posted=posted)
                    chores.note_posted(row.name)
    return linked


async def after_own_removal(session: Session, holder: Cap, row: Entry) -> None:
    """The remover also sees to files whose other names all lie in trashes. Only a search of its trees can tell."""

    async def may_be_unused(file: Entry) -> bool:
        return not await Register(session, file).confirmed() - {file.token}

    async def unused(files: list[Entry]) -> list[Entry]:
        names = {(item.entry.cap, item.entry.token) for item in await session.trash.removed()} if files else set()
        counted = await each(files, lambda file: Register(session, file).tokens())
        return [file for file, own in zip(files, counted, strict=True) if all((file.cap, one) in names for one in own)]

    linked = await after_removal(session, holder, row)
    closing = await unused(list(compress(linked, await each(linked, may_be_unused))))
    await each(closing, lambda file: _post(session, file.but(owned=True, register=0)))
    await each({*closing} - {*await unused(closing)}, lambda file: _lift(session, file, TRASHED))


async def after_return(table: Table, entry: Entry) -> None:
    """For an entry that has come out of a trash, or out of a removed tree."""

    def reopened(now: Entry | None) -> Entry | None:
        return now.but(is_reopening=False) if now and now.serial == entry.serial and now.names_same(entry) else now

    if not await _lies_in_trash(table, entry):  # Otherwise the restore of that directory sees to it.
        await _follow(table.session, table.cap, entry, is_trashed=False)
    await table.edit(lambda rows: rows.swap_unless_moving(entry.name, reopened))


@asynccontextmanager
async def closed(session: Session, holder: Cap, file: Entry) -> AsyncIterator[None]:
    """Around a removal that depends on what the file holds. No save can come between the check and the removal."""

    async def undo() -> None:
        await _follow(session, holder, file, is_trashed=await _is_trashed(Table(session, holder), file))

    try:
        await _post(session, file)
        yield
    except BaseException:
        await asyncio.shield(session.chores.start(holder, file.name, undo))
        raise


@contextmanager
def refilling(session: Session, directory: Cap) -> Iterator[None]:
    """A restore gives a directory its names back while it still lies in the trash, and refuses everybody else's."""
    session.chores.refilling.append(directory)
    try:
        yield
    finally:
        session.chores.refilling.remove(directory)


async def _follow(
    session: Session, holder: Cap, top: Entry, *, is_trashed: bool, posted: list[Entry] | None = None
) -> list[Entry]:
    """Returns what `_post` does, if the entry is in the trash.

    Only whoever has brought the name back knows that no freeing has won, and lifts that notice too.
    """
    lifted = (TRASHED, ENDING) if top.is_reopening else (TRASHED,)
    for _ in range(_PASSES):
        linked = await _post(session, top, posted) if is_trashed else []
        if not is_trashed:
            await _lift(session, top, *lifted)
        was_trashed, is_trashed = is_trashed, await _is_trashed(Table(session, holder), top)
        if is_trashed == was_trashed:
            return linked
    return []


async def _follow_departed(session: Session, listed: dict[Cap, list[Entry]], *, were_trashed: bool) -> None:
    """After a walk. What has left a directory since it was listed may have been given the wrong state."""

    async def check(directory: Cap) -> None:
        table = Table(session, directory)
        with suppress(TenfoldError):
            staying = {entry.cap for entry in (await table.listing()).entries}
            for entry in listed[directory]:
                if entry.counted and entry.cap not in staying and await _is_trashed(table, entry) != were_trashed:
                    await _follow(session, directory, entry, is_trashed=not were_trashed)

    await each([directory for directory, entries in listed.items() if entries], check)


async def _is_trashed(holder: Table, top: Entry) -> bool:
    """It looks where a removed name goes in that order. Whole listings are needed only after a race."""
    trash = Table(holder.session, trash_cap(holder.cap.write_cap()))
    name, _, label = top.name.partition(HIDDEN)
    if not label and await _has(holder, name, top):
        return await _lies_in_trash(holder, top)
    with suppress(NotFoundError):
        if label and (await _has(holder, top.name, top) or await _has(trash, label + name, top)):
            return True
    with suppress(NotFoundError):
        _, entries, hidden = await holder.listing()
        if any(map(top.names_same, entries)):
            return await _lies_in_trash(holder, top)
        if any(map(top.names_same, hidden)):
            return True
        _, entries, hidden = await trash.listing()
        return any(map(top.names_same, entries + hidden))
    return False


async def _has(table: Table, key: str, top: Entry) -> bool:
    (row,), _ = await table.get_each([key])
    return bool(row and row.names_same(top))


async def _lies_in_trash(holder: Table, entry: Entry) -> bool:
    """For an entry that the directory has. A hard link may have a name elsewhere."""
    is_in_removed = is_removed(await holder.file.own_header())
    return is_in_removed and not (entry.register and await has_other_names(holder.session, entry))


# ---- Posting ----


async def _post(session: Session, top: Entry, posted: list[Entry] | None = None) -> list[Entry]:
    """A directory is listed once it takes no new name, so nothing in it is missed. Returns the files with other names.

    What has another name lives on. What cannot be saved is passed over. Release 0.7.0 lifts only the notices of
    directories, so while it may take part no file gets one.
    """

    async def visit(entry: Entry) -> list[Entry]:
        with suppress(TenfoldError):
            if entry.register and not {*await Register(session, entry).tokens()} <= tokens[entry.cap]:
                linked[entry.cap] = entry
                return []
            entered.add(entry.cap)
            with suppress(TenfoldError, _Needless):
                await make_if_new(session, entry)
                await _edit(session, entry.write_cap, partial(add_notice, entry))
                if posted is not None:
                    posted.append(entry)
            if entry.kind is Kind.DIRECTORY:
                listed[entry.write_cap] = (await Table(session, entry.write_cap).without_moves()).entries
                return listed[entry.write_cap]
        return []

    async def add_notice(entry: Entry, draft: Draft) -> None:
        if not draft.snapshot or is_removed(header := draft.snapshot.header):
            raise _Needless
        if removed.takes_no_notice(entry.write_cap, header, session.peers.groups.roster):
            raise _Needless
        needs_notice = entry.kind is Kind.DIRECTORY and entry.given  # A read cap cannot ask for the verdict.
        if not needs_notice and await removed.has_moved_out(
            entry.write_cap, header.section(Tag.MOVED_OUT), session.file
        ):
            raise _Needless
        draft.sections[Tag.REMOVED] = TRASHED

    kinds = {Kind.DIRECTORY, *[Kind.FILE] * (PROTOCOL_6 in session.peers.groups.roster.features)}
    tokens, entered, level = defaultdict[Cap | None, set[int]](set), set[Cap | None](), [top]
    listed: dict[Cap, list[Entry]] = {}
    linked: dict[Cap | None, Entry] = {}
    while level := [one for one in level if one.counted and one.kind in kinds and one.cap not in entered]:
        for entry in level:
            tokens[entry.cap].add(entry.token)
        level = [one for below in await each({one.cap: one for one in level}.values(), visit) for one in below]
    await _follow_departed(session, listed, were_trashed=True)
    return [entry for entry in linked.values() if entry.kind is Kind.FILE and entry.cap not in entered]


# ---- Lifting ----


async def lift(session: Session, holder: Cap | None, top: Entry) -> bool:
    """For an entry that has its name. Returns whether anything under it refused saves, and no longer does."""
    with preparing():
        were_marked = await _lift(session, top, TRASHED)
        if were_marked and isinstance(holder, WriteCap) and await _is_trashed(Table(session, holder), top):
            await _follow(session, holder, top, is_trashed=True)
            return False
    return were_marked


async def _lift(session: Session, top: Entry, *notices: bytes) -> bool:
    """From the bottom up. So what is moved out of a directory without a notice has none either.

    What is out of reach holds back only the directories above it. Its error is raised at the end.
    """

    @contextmanager
    def passing_over(cap: Cap) -> Iterator[None]:
        try:
            with suppress(NotFoundError, BygoneError):
                yield
        except TenfoldError as error:
            failures.append(error)
            held_back.add(cap)
            if len(failures) > _MOST_FAILURES:
                raise

    async def lift_from(cap: Cap) -> None:
        if cap in held_back or any(entry.counted and entry.cap in held_back for entry in listed.get(cap, ())):
            return held_back.add(cap)
        with passing_over(cap):
            header = await session.file(cap).own_header()
            is_void = removed.takes_no_notice(cap, header, session.peers.groups.roster)
            notice = b"" if is_void else header.section(Tag.REMOVED)
            if notice in notices or header.section(Tag.MOVED_OUT):
                await _edit(session, cap, partial(_take_off, session, cap, notice if notice in notices else None))
                were_marked.append(cap)

    async def children(directory: Cap) -> list[Entry]:
        with passing_over(directory):
            listed[directory] = (await Table(session, directory).listing()).entries
        return listed.get(directory, [])

    were_marked: list[Cap] = []
    failures: list[TenfoldError] = []
    held_back: set[Cap] = set()
    listed: dict[Cap, list[Entry]] = {}
    levels: list[dict[Cap, None]] = []
    entries, entered = [top], set[Cap]()
    while level := {one.cap: None for one in entries if one.cap and one.counted and one.cap not in entered}:
        levels.append(level)
        entered.update(level)
        entries = [one for below in await each([cap for cap in level if cap.directory], children) for one in below]
    for level in reversed(levels):
        await each(level, lift_from)
    if were_marked:
        await _follow_departed(session, listed, were_trashed=False)
    if failures:
        raise failures[0]
    return bool(were_marked)


async def lift_if_stale(session: Session, holder: Cap, directory: Cap) -> None:
    """When its cap is handed out again. Release 0.6.0 restores a directory without lifting its notice."""
    with suppress(TenfoldError):
        notice = (await session.file(directory).own_header()).section(Tag.REMOVED)
        if notice and not is_removed(await session.file(holder).own_header()):
            await _lift(session, Entry.for_cap("", directory, owned=True), notice)


async def _take_off(session: Session, cap: Cap, notice: bytes | None, draft: Draft) -> None:
    """The file is no longer closed by a move either."""
    if draft.snapshot and draft.snapshot.header.section(Tag.REMOVED) == notice:
        draft.sections[Tag.REMOVED] = b""
    if await removed.is_moved_out(cap, draft, session.file, session.peers.host):
        del draft.sections[Tag.MOVED_OUT]


async def _edit(session: Session, cap: Cap, change: Callable[[Draft], Awaitable[None]]) -> None:
    """A save that changes only the header."""

    async def change_file(draft: Draft) -> None:
        draft.stand_for_base()
        draft.keeps_owner = True
        await change(draft)

    async def keep(rows: Rows) -> None:
        pass

    if cap.directory:
        await Table(session, cap).edit(keep, check=change)
    else:
        await session.file(cap).edit(change_file, itself=True)
    session.chores.progress += 1
    session.hints.announce(cap.index, session.hints.logged & {cap})
