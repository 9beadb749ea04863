"""Asking the file that decides a row's change. `rules.py` says what follows from the answer."""

import asyncio
import enum
from contextlib import suppress

from tenfold.client.api.file import File
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.moves import veils
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rules import Intent, Outcome, Pending
from tenfold.errors import BygoneError, DeletedError, NotFoundError, UnavailableError, UnvouchedError, vouched
from tenfold.format import pointer
from tenfold.format.sections import Tag
from tenfold.format.verdict import Ticket

_LOOKS = 10
_LONGEST_PAUSE_S = 0.2


async def outcome_of(session: Session, intent: Intent) -> Outcome:
    """Any cap of the directory will do. Raises if the deciding file is unavailable."""
    row = intent.row
    match intent.change:
        case Pending.MOVING:
            if not (outcome := (await judged(session, row))[1]):
                raise UnvouchedError
            return outcome
        case Pending.UNSHARING:
            return Outcome.DONE if await is_superseded(session, row) else Outcome.OPEN
        case Pending.CLOSING:
            return Outcome.DONE if await is_closed(session, row) else Outcome.OPEN
        case Pending.MAKING:
            return await _making(session, intent)


async def judged(session: Session, row: Entry, *, final: bool = False) -> tuple[Entry, Outcome | None]:
    """The row of a move, without its veil if that can be lifted, and what `verdict_on` or `final_verdict_on` says."""
    assert row.move
    ticket, file = row.move.ticket, session.file(row.move.ticket.cap)  # While that is held, it remembers the verdict.
    outcome = await (final_verdict_on(session, ticket) if final else verdict_on(session, ticket))
    if outcome is Outcome.OPEN or not veils.is_veiled(row):
        return row, outcome
    if not outcome:
        return veils.for_mover(row, session.secret), None
    lifted = veils.lifted(row, await file.number_shown())
    return (lifted, Outcome.DONE) if lifted else (row, Outcome.OFF)


async def verdict_on(session: Session, ticket: Ticket, *, call_off: bool = False) -> Outcome | None:
    """None if it may be on lost disks. After `call_off`, which takes the write cap, it stands for good."""
    file = session.file(ticket.cap)
    try:
        outcome = await file.verdict(ticket.number)
    except (UnvouchedError, BygoneError):
        return None
    with preparing():
        return await file.decide(ticket.number, done=False) if call_off else outcome


async def final_verdict_on(session: Session, ticket: Ticket) -> Outcome | None:
    """Calls an open change off only after a few round trips, since a session that is alive would just start again."""
    host = session.peers.host
    for looks in range(_LOOKS):
        began_us = host.wall_us()
        if await verdict_on(session, ticket) is not Outcome.OPEN:
            break
        await asyncio.sleep(min((host.wall_us() - began_us) * 2**looks / 10**6, _LONGEST_PAUSE_S))
    return await verdict_on(session, ticket, call_off=True)


async def _making(session: Session, intent: Intent) -> Outcome:
    """A maker who gives up sets `until_s` before deleting the file. A file that was deleted later keeps its name."""
    if not intent.decider:
        return Outcome.DONE
    row, file = intent.row, session.file(intent.decider)
    if row.until_s and await presence(file) is Presence.DELETED:
        return Outcome.OFF
    if not file.last_seen and (row.cap in session.chores.new_keys or await is_unmade(file)):
        return Outcome.OPEN
    return Outcome.DONE


class Presence(enum.Enum):
    ABSENT = enum.auto()
    EXISTS = enum.auto()
    DELETED = enum.auto()
    UNKNOWN = enum.auto()
    """It may have been on disks that are lost."""


async def presence(file: File) -> Presence:
    try:
        await file.stat()
    except UnvouchedError:
        return Presence.UNKNOWN
    except NotFoundError as error:
        return Presence.DELETED if isinstance(error, DeletedError) else Presence.ABSENT
    return Presence.EXISTS


async def exists(file: File) -> bool:
    """Raises if nobody can say."""
    with suppress(NotFoundError), vouched():
        await file.stat()
        return True
    return False


async def is_unmade(file: File) -> bool:
    """Raises if it may have been on disks that are lost. An empty first version would outrank it when they return."""
    try:
        await file.stat()
    except UnvouchedError:
        raise
    except NotFoundError as error:
        return not isinstance(error, DeletedError)
    return False


async def is_dangling(session: Session, entry: Entry | None) -> bool:
    """Whether a real name leads to a file that is known to be deleted, as by its cap."""
    with suppress(UnavailableError):
        return bool(entry and entry.counted and await presence(session.file(entry.write_cap)) is Presence.DELETED)
    return False


async def is_closed(session: Session, entry: Entry) -> bool:
    """Whether the entry is of an empty directory whose removal has taken effect. See `removal/closing.py`."""
    if not (entry.cap and entry.state is State.CLOSING):
        return False
    try:
        header = await session.file(entry.cap).own_header()
    except NotFoundError as error:
        return isinstance(error, DeletedError)
    return bool(header.section(Tag.EMPTIED) and not header.section(Tag.SUCCESSOR))


async def is_superseded(session: Session, entry: Entry) -> bool:
    """Whether the entry's file has been closed in favour of its copy. See `unshare/unsharing.py`."""
    if entry.cap and entry.next_cap:
        with suppress(NotFoundError):
            header = await session.file(entry.cap).own_header()
            return header.section(Tag.SUCCESSOR) == pointer.closed(entry.next_cap)
    return False
