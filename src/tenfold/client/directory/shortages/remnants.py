"""Reviving what must work again even if lost disks have left too little of it to read."""

from contextlib import suppress

from tenfold.client.api import health
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import making
from tenfold.client.read.rot import check_lost
from tenfold.errors import BygoneError, NotFoundError, UnavailableError, UnvouchedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.protocol.wire.group_messages import Reopen


async def revive_empty(session: Session, directory: Cap) -> bool:
    """Unless the directory can be read. As a plain file, it takes content that is given."""
    return await session.file(WriteCap(directory.write_cap().body)).revive(b"")


async def revive_or_begin(session: Session, cap: Cap) -> bool:
    """For a list or a trash. With one or two shares left it is begun empty, as it is when none are."""
    try:
        return await session.file(cap).revive()
    except UnavailableError:
        await raise_if_absent(session, cap)
        await check_lost(session.peers, cap.index, None)  # A third share may be on a server that is slow.
        found = await health.check(session.peers, cap.index)
        if not (found.bygone and found.shares < NEEDED_SHARES):
            raise
    return await revive_empty(session, cap)


async def revive_if_made(session: Session, cap: Cap) -> bool:
    """For a list that is made when it is first needed."""
    with suppress(NotFoundError):
        return await revive_or_begin(session, cap)
    return False


async def begin_if_unvouched(session: Session, cap: Cap) -> bool:
    """Makes a file, empty, if no trace of it is left where disks were lost."""
    file = session.file(cap)
    try:
        await file.stat()
    except UnvouchedError:
        return await making(lambda sections: file.create(b"", None, new_key=False, sections=sections))
    except NotFoundError:
        pass
    return False


async def is_lost(session: Session, cap: Cap) -> bool:
    """Whether the file was on lost disks, which this declares lost. Raises if it may only be out of reach."""
    try:
        try:
            await session.file(cap).own_header()
            return False
        except UnavailableError:
            if await has_remnants(session, cap):
                return True
        await session.file(cap).own_header()
    except (BygoneError, UnvouchedError):
        return True
    except NotFoundError:
        pass
    return False


async def delete_even_if_lost(session: Session, cap: WriteCap) -> None:
    """Once its disks have been declared lost, a file has to be saved anew before it can be deleted."""
    try:
        await session.file(cap).delete(missing_ok=True)
    except BygoneError:
        await session.file(cap).revive(b"")
        await session.file(cap).delete(missing_ok=True)


async def begin_unmade(session: Session, entry: Entry, *, is_removed: bool = False) -> bool:
    """Makes the file of a new entry, empty, if no trace of it is left. Where disks were lost, nobody else dares to.

    So it does with a removed directory, which has no path by which it could be revived.
    """
    is_removed |= entry.state is State.DISCARDED and not entry.never_named
    if isinstance(entry.cap, WriteCap) and (entry.state is State.NEW or (is_removed and entry.cap.directory)):
        file = session.file(entry.cap)
        try:
            await file.stat()
        except UnvouchedError:
            return await making(lambda sections: file.create(b"", None, new_key=False, sections=sections))
        except UnavailableError:
            pass  # What is left of it is revived like any file.
    return False


async def has_remnants(session: Session, cap: Cap) -> bool:
    """For a file that is unavailable. A group that has lost its disks can tell only in a new era, which this begins."""
    peers = session.peers
    for link in peers.links_to(peers.groups.view(cap.index).bidders):
        link.send(Reopen(cap.index, is_declared=True), lambda reply: None)
    try:
        await session.file(cap).own_header()
    except UnavailableError as error:
        return isinstance(error, BygoneError)
    return False


async def raise_if_absent(session: Session, cap: Cap) -> None:
    """A group can say that it has no such file only in its new era, which a failed revival may just have begun."""
    try:
        await session.file(cap).own_header()
    except NotFoundError:
        raise
    except UnavailableError:
        return
