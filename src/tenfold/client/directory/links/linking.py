"""Giving something a further name. For a file that is a *hard link*, which keeps it alive. All else gets a link.

A directory thus has one name, as on a local disk, and no program need ask where else it might be.

A hard link is made as a move is (`moves/moving.py`), with the file's register in the place of the source's row:

1. The source's entry is given a register, if it has none.
2. The destination gets an arriving row with a ticket, and the register lists its token as pending on that ticket.
3. The source's directory is saved, if it still has the entry. Whoever removes or replaces that later sees the token.
4. The verdict is saved, which makes the name and counts it at one moment.
"""

import logging
from contextlib import suppress
from functools import partial

from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.entry import Entry, Kind, Move, Role
from tenfold.client.directory.errors import BeingUnsharedError, EntryExistsError, NoSuchEntryError, preparing
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.moves import tickets
from tenfold.client.directory.moves.moving import Change, as_open, carry_out, note_passage
from tenfold.client.directory.names import clean_name
from tenfold.client.directory.register import FIRST, Register, first_register
from tenfold.client.directory.renames.pointers import CalledOffError, lasting_cap
from tenfold.client.directory.renames.pointing import give_cap
from tenfold.client.directory.session import new_token
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.unshare import sealing
from tenfold.errors import ConflictError, TenfoldError
from tenfold.format.caps import WriteCap

log = logging.getLogger(__name__)


async def further_name(destination: Upkeep, name: str, source: Upkeep, source_name: str) -> Entry:
    """See `Directory.link`. An entry that is not counted is only returned, for the caller to add."""
    destination.cap.write_cap()
    session, entry = destination.session, await source.get(source_name)
    if entry is None:
        raise NoSuchEntryError(f"{source_name!r} does not exist")
    await sealing.check_open(session, source_name, source.cap, destination.cap)
    if entry.kind is Kind.FILE and entry.counted and isinstance(entry.cap, WriteCap):
        if await destination.get(clean_name(name)):  # The source then gets no needless register.
            raise EntryExistsError(f"{name!r} already exists")
        with preparing():
            await source.mend(entry)
        return await _hard_link(source, source_name, destination, name)
    if entry.kind is Kind.DIRECTORY and entry.counted and isinstance(entry.cap, WriteCap):
        log.warning("%r is only a link: it will not keep the directory if %r is removed", name, source_name)
        await give_cap(source, entry)  # Whoever can read the link has its cap.
    cap = await lasting_cap(session, entry) or entry.cap
    entry = (
        legacy_marks.unstamped(as_open(entry)).without_caps().but(name=name, cap=cap, owned=False, register=0, serial=0)
    )
    return entry.without_file_notes().but(token=0 if cap else new_token(session))


async def _hard_link(source: Upkeep, name: str, destination: Upkeep, new_name: str) -> Entry:
    session = source.session
    made: Entry | None = None

    async def with_register(rows: Rows) -> Entry:
        entry = await rows.found(name)
        if entry.next_cap:
            raise BeingUnsharedError(name)
        if not (entry.kind is Kind.FILE and entry.counted):
            raise ConflictError(f"someone else changed {name!r} meanwhile")
        if entry.sole_name:
            entry = entry.but(register=first_register(source.cap.write_cap(), entry), token=FIRST)
            while not await Register(session, entry).begin():
                entry = entry.but(register=new_token(session))
            await rows.set(entry.name, entry)
        return entry.but(is_reopening=entry.is_reopening or rows.is_in_trash)  # Caps reach into a removed tree.

    async def arrive(change: Change, entry: Entry, move: Move, rows: Rows) -> None:
        await rows.check(entry, replace=False)
        if destination.cap != source.cap:
            note_passage(rows)
        await change.mark(destination, rows, entry, move)

    async def confirm(seen: Entry, rows: Rows) -> None:
        """Whoever removed or replaced the source before the token was listed has ended the file."""
        now = await rows.get(name)
        if not (now and now.names_same(seen) and now.register == seen.register) or now.next_cap:
            raise CalledOffError(name)

    async def prepare(change: Change) -> None:
        nonlocal made
        entry, token = await source.edit(with_register), new_token(session)
        made = legacy_marks.unstamped(entry).without_caps().but(name=new_name, owned=True, token=token, serial=0)
        made = made.but(former_names=(), first_edits=(), private_serial=0)
        register = Register(session, entry)
        await tickets.issue(session, ticket := register.ticket(token))
        await destination.edit(partial(arrive, change, made, Move(ticket, Role.ARRIVING)))
        await register.expect(token)
        await source.edit(partial(confirm, entry))

    await carry_out(session, name, prepare, [])
    assert made
    with suppress(TenfoldError):  # This only spares the register's readers the verdict.
        await Register(session, made).settle()
    return made
