"""Uploading a large new file so that the device's next process can go on with it.

An interruption leaves the expected row, as a process that is killed would. The row has the file's key. A ticket says
which row it is, and its lock that the process has ended. A row that is still expected has never had a name.
The key is used again only for the very same content (see `trash/fingerprints.py`).
"""

import time
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from pathlib import Path

from tenfold.client.directory.adding.arriving import merge_upload, name_upload
from tenfold.client.directory.background.upkeep import STALLED_UPLOAD_S
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory, Upload
from tenfold.client.directory.entry import HIDDEN, Entry, State, check_time
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.names import fold
from tenfold.client.directory.removal.removing import given_up
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Arrival, Rows
from tenfold.client.local.fingerprints import Fingerprinted
from tenfold.client.local.tickets import Ticket, ticket_name
from tenfold.errors import NotFoundError, TenfoldError, UnavailableError

SUFFIX = ".ticket"


async def create_resumably(directory: Directory, upload: Upload, folder: Path, *, replace: bool = True) -> Entry:
    """As `Directory.create_one`. The upload must be of a seekable file."""
    check_time(upload.mtime_ns or 0)
    _forget_old_tickets(folder)
    if ticket := Ticket.take(_ticket_for(directory, upload.name, folder)):
        with closing(ticket):
            async with AsyncExitStack() as opened:
                return await _create(directory, upload, opened, ticket, replace)
    return await directory.create_one(upload, replace=replace)


async def free_abandoned(top: Directory) -> None:
    """Frees what interrupted uploads have left in a tree that was just removed, where no repeat would find them."""

    async def visit(directory: Directory) -> list[Entry]:
        _, entries, hidden = await directory.table.listing()
        for row in hidden:
            if row.state is State.EXPECTED and _forget_ticket(directory, row):
                directory.give_up(row)
        if hidden:
            await directory.entries()  # That starts the chores for rows that are discarded or have run out.
            await top.session.chores.finished(directory.cap)
        return entries

    level, entered = {top.cap}, {top.cap}
    while level:
        listings = await each([Directory(top.session, cap) for cap in level], visit)
        below = (entry.write_cap for entries in listings for entry in entries if entry.sole_name)
        entered |= (level := {cap for cap in below if cap.directory and cap not in entered})


def _ticket_for(directory: Directory, name: str, folder: Path) -> Path:
    return folder / (ticket_name(folder, directory.cap.index + fold(name).encode(errors="surrogatepass")) + SUFFIX)


def _forget_ticket(directory: Directory, row: Entry) -> bool:
    """Returns whether a process of this device, which has ended, had left one for this row."""
    (name, _, ending), folder = row.name.partition(HIDDEN), directory.session.folder
    if folder and (ticket := Ticket.take(_ticket_for(directory, name, folder), create=False)):
        with closing(ticket):
            if ticket.text == ending:
                ticket.forget()
                return True
    return False


async def _create(directory: Directory, upload: Upload, opened: AsyncExitStack, ticket: Ticket, replace: bool) -> Entry:
    data = await opened.enter_async_context(upload.opened())
    assert not isinstance(data, bytes | bytearray | memoryview)
    content = await Fingerprinted.of(directory.session.peers.host, data)
    fresh = directory.new_entry(upload.name, mode=upload.mode)

    async def expect(rows: Rows) -> Entry:
        await rows.check(fresh, replace=replace)
        left = await rows.row(fold(fresh.name) + HIDDEN + ticket.text) if ticket.text else None
        if left and left.state is State.EXPECTED:
            with suppress(UnavailableError):
                key = left.write_cap
                if ticket.is_for(content, key) and await presence(directory.session.file(key)) is not Presence.DELETED:
                    return await rows.renew(left)
            await rows.swap(left.name, given_up)
        return await rows.hide(fresh, State.EXPECTED)

    if ticket.fingerprint:
        await content.read_through()
    with preparing():
        row = await directory.edit(expect)
    directory.leave_on_close(row)
    entry, file = fresh.but(cap=row.cap), directory.session.file(row.write_cap)
    try:
        ticket.issue(row.name.partition(HIDDEN)[2], content, row.write_cap)
        with preparing():
            if not await file.create(content.rewound(), upload.progress, new_key=row.cap == fresh.cap, recorded=True):
                # The earlier process got as far as a version, but perhaps not on seven servers.
                await file.replace(content.rewound(), progress=upload.progress)
        await opened.aclose()  # The source may yet call it off.
        upload.on_saved(entry)
        if upload.mtime_ns is not None:
            entry = entry.timed(upload.mtime_ns, file.last_seen, upload.digest)
        arrival = Arrival(entry, row, file)
        named = await directory.edit(partial(name_upload, arrival=arrival, replace=replace, keep_cap=upload.keep_cap))
        entry = await merge_upload(directory, arrival, named)
    except (TenfoldError, OSError) as error:
        if isinstance(error, NotFoundError) or not isinstance(error, UnavailableError):
            directory.give_up(row)
            ticket.forget()
        raise
    finally:
        directory.let_go(row)
    ticket.forget()
    return entry


def _forget_old_tickets(folder: Path) -> None:
    for path in folder.glob("*" + SUFFIX):
        with suppress(OSError):
            if time.time() > path.stat().st_mtime + STALLED_UPLOAD_S and (ticket := Ticket.take(path, create=False)):
                ticket.forget()
