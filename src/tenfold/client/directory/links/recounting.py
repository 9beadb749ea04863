"""Making a revived directory safe to use.

It may lack its last changes, and so still own a file that was moved or restored since, or still expect one that has
had its name. Freeing such a row would delete a file that is in use. So an expected file is given its name, and a file
that two rows own is counted under both, as a hard link. If the other row is out of the member's reach, the
verdict of the move or the register of the link shows that there is one, and the entry becomes a link.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import DEFAULT_MODES, HIDDEN, Entry, State
from tenfold.client.directory.errors import NoSuchEntryError
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.moves import tickets
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.register import FIRST, Register, first_register
from tenfold.client.directory.renames.pointers import lasting_cap
from tenfold.client.directory.session import Session, new_token
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import Label, trash_cap
from tenfold.client.directory.trees.items import Edge
from tenfold.errors import BygoneError, NotFoundError, UnvouchedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.verdict import Verdict

log = logging.getLogger(__name__)


async def name_arrivals(session: Session, directory: WriteCap) -> None:
    """For a directory that has just been revived. A row with a register is an older release's move."""

    async def has_arrived(row: Entry) -> bool:
        with suppress(BygoneError):
            return await presence(session.file(row.write_cap)) is Presence.EXISTS
        return True

    async def name(row: Entry, rows: Rows) -> None:
        if await rows.row(row.name) == row:
            await rows.set(row.name, None)
            name = row.name.partition(HIDDEN)[0]
            name = conflict_name(name, row.write_cap.index) if await rows.get(name) else name
            mode = row.mode or DEFAULT_MODES[row.kind]
            await rows.set(
                name, legacy_marks.unstamped(row).without_caps().but(name=name, state=State.NAMED, until_s=0, mode=mode)
            )

    table = Table(session, directory)
    session.chores.revived_us[directory] = (await table.file.own_header()).modified_us
    for row in (await table.listing()).hidden:
        if row.state is State.EXPECTED and not row.register and await has_arrived(row):
            await table.edit(partial(name, row))


async def recount(session: Session, names: Iterable[Edge]) -> None:
    """Counts all these rows of each file in one register. The earlier ones keep the pointers."""

    async def is_counted(edge: Edge) -> bool:
        return bool(edge.entry.register) and edge.entry.token in await Register(session, edge.entry).tokens()

    async def join(edges: list[Edge]) -> None:
        # A row that has changed since was no rival. A register that is not revived yet is seen to when it is.
        with suppress(NoSuchEntryError, BygoneError):
            first = next((edge for edge, ok in zip(edges, await each(edges, is_counted), strict=True) if ok), edges[0])
            kept = await _counted(session, first)
            tokens = {*await Register(session, kept).tokens()} - {kept.token}
            for edge in edges:
                if edge != first and edge.entry.register == kept.register and edge.entry.token in tokens:
                    tokens.remove(edge.entry.token)
                elif edge != first:
                    await Register(session, kept).add(token := new_token(session))
                    await _rewrite(session, edge, register=kept.register, token=token, pointers=(), turning=False)

    by_file: defaultdict[Cap | None, list[Edge]] = defaultdict(list)
    for edge in dict.fromkeys(names):
        if edge.entry.counted:
            by_file[edge.entry.cap].append(edge)
    await each([edges for edges in by_file.values() if edges[1:]], join)


async def disown_moved(session: Session, directory: WriteCap) -> None:
    """If the directory has been revived, its names that had been moved, or first linked, since become links."""

    async def was_used(since_us: int, entry: Entry) -> bool:
        with suppress(UnvouchedError):
            return await Register(session, entry).was_used(since_us=since_us)
        return False

    async def was_moved(entry: Entry, source: WriteCap) -> bool:
        verdict = Verdict.OFF
        with suppress(UnvouchedError, BygoneError):
            while verdict is Verdict.OFF:
                verdict = await session.file(tickets.move_cap(source, entry := tickets.next_attempt(entry))).verdict(
                    None
                )
        return verdict is Verdict.DONE

    async def disown(entry: Entry) -> None:
        # It may also have gone to the trash first, and been restored.
        holders = directory, trash_cap(directory)
        registers = [entry.but(register=first_register(cap, entry)) for cap in holders if entry.sole_name]
        # A name that release 0.4.0 has moved back has the first token again. Only the times show that it is back.
        label = Label.split(entry.name)
        since_us = 0 if entry.token else max(names_us, label[0].removed_us if label else 0)
        if any(await each(holders, partial(was_moved, entry))) or any(
            await each(registers, partial(was_used, since_us))
        ):
            cap = await lasting_cap(session, entry) or entry.cap
            link = {"cap": cap, "owned": False, "register": 0, "token": 0, "pointers": (), "turning": False}
            with suppress(NoSuchEntryError):
                await _rewrite(session, Edge(directory, entry), next_cap=None, **link)
                log.warning("%r had been moved, and is now only a link", label[1] if label else entry.name)

    with suppress(NotFoundError, BygoneError):
        if (header := await session.file(directory).own_header()).section(Tag.REVIVAL):
            names_us = session.chores.revived_us.get(directory, header.modified_us)
            await each([one for one in (await Table(session, directory).listing()).entries if one.counted], disown)


async def _counted(session: Session, edge: Edge) -> Entry:
    """The row, once it has a register that counts it."""
    entry = edge.entry
    if entry.register and entry.token in await Register(session, entry).tokens():
        return entry
    return await _rewrite(session, edge, register=new_token(session), token=FIRST)


async def _rewrite(session: Session, edge: Edge, **changes: object) -> Entry:
    def change(now: Entry | None) -> Entry:
        if not (now and now == edge.entry):
            raise NoSuchEntryError
        return legacy_marks.unstamped(now).but(**changes)

    row, _, _ = await Table(session, edge.holder).edit(lambda rows: rows.swap(edge.entry.name, change))
    assert row
    return row
