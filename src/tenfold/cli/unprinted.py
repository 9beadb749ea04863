"""Making a file that has no name, whose only key is the cap that the command prints.

The cap is kept in the device folder until it is printed, so that a command that is killed leaves no space behind that
nobody could free. A large upload that is interrupted keeps it there, and a repeat with the same content uses it again.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Container
from contextlib import closing, suppress
from pathlib import Path
from typing import IO

from tenfold.client.api.grid import Grid
from tenfold.client.directory.background.chores import INTERRUPTED_S
from tenfold.client.directory.background.upkeep import STALLED_UPLOAD_S
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.local.fingerprints import Fingerprinted
from tenfold.client.local.source import Data, Progress
from tenfold.client.local.tickets import Ticket, parse_ticket, ticket_name
from tenfold.errors import BadInputError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, WriteCap, parse_cap
from tenfold.format.crypto import KEY_BYTES

SUFFIX = ".unprinted"


async def create_and_print(grid: Grid, data: Data, progress: Progress | None, *, directory: bool = False) -> None:
    assert grid.folder
    file = grid.file(WriteCap(os.urandom(KEY_BYTES), directory=directory))
    note = grid.folder / (file.cap.index[:8].hex() + SUFFIX)
    ticket = Ticket.take(note)  # The folder may be read-only.
    if ticket:
        ticket.write(str(file.cap))
    forget = ticket.forget if ticket else lambda: None
    try:
        with preparing():
            await file.create(data, progress, new_key=True)
        print(file.cap, flush=True)
    except TenfoldError:
        forget()  # A creation that fails deletes what it has sent.
        raise
    except BaseException:
        with suppress(TenfoldError, TimeoutError):
            async with asyncio.timeout(INTERRUPTED_S):
                await file.delete(missing_ok=True)
            forget()
        raise
    forget()


async def resume_and_print(grid: Grid, data: IO[bytes], progress: Progress | None) -> None:
    """The same for a large local file. A key is used again only while its file is absent, and so was never printed."""
    assert grid.folder
    content = await Fingerprinted.of(grid.peers.host, data)
    prefix = ticket_name(grid.folder, content.size.to_bytes(8))
    notes = sorted(grid.folder.glob(f"{prefix}-*{SUFFIX}"))
    if notes:
        await content.read_through()
    for note in notes:
        if ticket := Ticket.take(note, create=False):
            with closing(ticket):
                cap = await _unused_cap(grid, ticket)
                if cap and ticket.is_for(content, cap) and await _send(grid, cap, ticket, content, progress):
                    return
    cap = WriteCap(os.urandom(KEY_BYTES))
    if not (ticket := Ticket.take(grid.folder / f"{prefix}-{cap.index[:8].hex()}{SUFFIX}")):
        return await create_and_print(grid, content.rewound(), progress)
    with closing(ticket):
        try:
            await _send(grid, cap, ticket, content, progress, new_key=True)
        except TenfoldError as error:
            if not isinstance(error, UnavailableError):  # A repeat would fare no better.
                await _free(grid, cap, ticket)
            raise


async def _unused_cap(grid: Grid, ticket: Ticket) -> WriteCap | None:
    with suppress(BadInputError, UnavailableError):
        cap = parse_cap(ticket.text).write_cap()
        if await presence(grid.file(cap)) in (Presence.ABSENT, Presence.UNKNOWN):  # Nobody has its cap yet.
            return cap
    return None


async def _send(
    grid: Grid,
    cap: WriteCap,
    ticket: Ticket,
    content: Fingerprinted,
    progress: Progress | None,
    *,
    new_key: bool = False,
) -> bool:
    """Whether this made the file. The version of an earlier process may have arrived after all."""
    ticket.issue(str(cap), content, cap)
    with preparing():
        made = await grid.file(cap).create(content.rewound(), progress, new_key=new_key, recorded=True)
    if made:
        print(cap, flush=True)
        ticket.forget()
    return made


async def _free(grid: Grid, cap: Cap, ticket: Ticket) -> None:
    with suppress(TenfoldError):
        await grid.file(cap).delete(missing_ok=True)
        ticket.forget()


async def unprinted_caps(grid: Grid, in_use: Container[bytes]) -> AsyncIterator[Cap]:
    """The caps that may never have been printed. Each is given until its file is deleted, or its index is in use.

    A folder that was restored from a backup also has the notes of uploads that ended well.
    """
    for note in sorted(grid.folder.glob("*" + SUFFIX)) if grid.folder else ():
        with suppress(FileNotFoundError, BadInputError):
            cap = parse_cap(parse_ticket(note.read_bytes())[0])
            found = await presence(grid.file(cap))
            if cap.index in in_use:
                _forget(note)
            elif found is Presence.EXISTS:
                yield cap
            elif found is Presence.DELETED:
                await grid.file(cap).delete(missing_ok=True)  # The notice that frees its space may not have left.
                _forget(note)
            elif time.time() > note.stat().st_mtime + STALLED_UPLOAD_S:
                await _give_up(grid, note)


async def _give_up(grid: Grid, note: Path) -> None:
    """A server or two may have a version of a file that is absent."""
    if ticket := Ticket.take(note, create=False):
        with closing(ticket):
            if cap := await _unused_cap(grid, ticket):
                await _free(grid, cap, ticket)


def _forget(note: Path) -> None:
    with suppress(OSError):
        note.unlink()
