"""Removing a name: whether it goes to the trash, is held while it is in use, or is freed."""

from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial

from tenfold.base.database_files import LOG_INDEX, LOGS
from tenfold.client.directory.background.chores import Chore, ended
from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.errors import finishing
from tenfold.client.directory.names import fold
from tenfold.client.directory.register import doubt_name, has_other_names
from tenfold.client.directory.removal.births import young_row
from tenfold.client.directory.removal.closing import remove_directory, stop_closing
from tenfold.client.directory.renames import pointing
from tenfold.client.directory.renames.origin import departing
from tenfold.client.directory.renames.pointers import InUse, trash, unused
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows, removal_time_us
from tenfold.client.directory.trash.filing import doubt_names_under
from tenfold.client.directory.trash.fingerprints import UNKNOWN, fingerprint_of, stamps_at_removal, take_fingerprint
from tenfold.client.directory.trash.trashed import How
from tenfold.errors import NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap


class _FoundDirectory(Exception):
    def __init__(self, entry: Entry) -> None:
        self.entry = entry


async def remove(
    holder: Upkeep,
    name: str,
    *,
    recursive: bool = False,
    final: bool = False,
    seen: Entry | None = None,
    in_use: InUse = unused,
    program: Hashable = None,
    how: How = How.REMOVED,
    began_us: int = 0,
    wait: bool = False,
    check: Callable[[], Awaitable[None]] | None = None,
) -> Entry:
    """See `Directory.remove`.

    `check` may call off the removal of what was `seen`. Any change that comes too late for it differs from the
    entry's fingerprint, so others can tell that even if this session dies.
    """

    async def fingerprint(entry: Entry) -> int:
        if entry.cap not in fingerprints:
            fingerprints[entry.cap] = await take_fingerprint(holder.session, entry)
        return fingerprints[entry.cap]

    async def unlink(rows: Rows, *, any_kind: bool) -> Entry:
        entry = await rows.found(name, seen)
        if entry.kind is Kind.DIRECTORY and not any_kind:
            raise _FoundDirectory(entry)
        if entry.state is State.CLOSING and entry.counted and entry.cap != holder.cap and not final:
            await stop_closing(holder.session, entry)
        await rows.set(entry.name, None)
        if entry.register:  # A link and a removal are a move.
            await departing(rows, entry)
        hold = entry.kind is Kind.FILE and in_use(entry)
        if not final and (sequence := await _version_if_temporary(holder, entry)) is None:
            await trash(rows, entry.noting(began_us=began_us), await fingerprint(entry), how)
        elif not final and how is not How.SPENT and await _would_be_lost(rows, entry):
            await rows.trash(entry.noting(fingerprint=await fingerprint(entry)), how=How.SPENT, as_precaution=True)
        elif not final and entry.sole_name and entry.kind is Kind.FILE:
            nonce = holder.session.peers.host.random.randbytes(4)
            await rows.renew(young_row(nonce, entry, State.HELD if hold else State.DISCARDED, sequence or 0, how))
        else:
            await doubt_name(holder.session, entry)
            await rows.discard(entry, hold=hold)
        return entry

    holder.cap.write_cap()
    freeing: list[Chore] = []
    fingerprints: dict[Cap | None, int] = {}
    whole = recursive and not final
    if began_us:
        began_us = max(
            1, began_us + await removal_time_us(holder.session, holder.cap) - holder.session.peers.host.wall_us()
        )
    try:
        if seen and seen.kind is Kind.DIRECTORY and not whole:
            raise _FoundDirectory(seen)
        if whole and (tree := seen or await holder.get(name)):
            fingerprints[tree.cap] = await _read_tree(holder.session, tree)
        if check and seen:
            await fingerprint(seen)
            await check()
        replaced = None if final else await pointing.end_save(holder, name, seen, program, in_use, freeing)
        removed = replaced or await holder.edit(partial(unlink, any_kind=whole), freeing=freeing)
    except _FoundDirectory as found:
        seen = removed = found.entry
        if not await remove_directory(holder, seen, recursive=recursive, final=final, began_us=began_us):
            await holder.edit(partial(unlink, any_kind=True), freeing=freeing)
    release(holder, removed, in_use)
    with finishing(f"{name!r} is removed, and its space will be freed later" + ", so its caps may still work" * final):
        for error in filter(None, await ended(freeing, wait)):
            if final or not isinstance(error, RefusedError):  # Without room for a trash, the row stays held.
                raise error
    return removed


def release(holder: Upkeep, entry: Entry | None, in_use: InUse) -> None:
    """The file may have been closed while its name was being removed."""
    if entry and entry.cap and in_use is not unused:
        holder.session.chores.release(entry.cap, in_use)


async def _read_tree(session: Session, top: Entry) -> int:
    """Doubts its hard links, by one walk if it can. That may be too long for an edit.

    Returns its fingerprint.
    """
    with suppress(TenfoldError):
        if top.counted:
            stamps = await stamps_at_removal(session, top)
            linked = [entry for entry in stamps.values() if entry.register]
            await each(linked, partial(doubt_name, session, for_good=False))
            return fingerprint_of(stamps)
    await doubt_names_under(session, top)
    return UNKNOWN


async def _would_be_lost(rows: Rows, entry: Entry) -> bool:
    """Whether a temporary file is the only name of some content, and no log of a file beside it."""
    session = rows.session
    for ending in *LOGS, LOG_INDEX:
        if entry.name.endswith(ending) and await rows.stored(fold(entry.name.removesuffix(ending))):
            return False
    with suppress(NotFoundError):
        return not await has_other_names(session, entry) and bool((await session.file(entry.write_cap).stat()).size)
    return False


async def _version_if_temporary(holder: Upkeep, entry: Entry) -> int | None:
    """Its number, or 0 if there is no file. None means that it is no temporary file. See `births.py`.

    A directory may hold older things, however young it is.
    """
    session = holder.session
    is_young = entry.kind is not Kind.DIRECTORY and session.chores.births.is_recent(entry, session.peers.host.wall_us())
    if not entry.counted or (entry.state is State.NAMED and not is_young):
        return 0 if is_young else None
    file = session.file(entry.write_cap)
    try:
        stat = await file.stat()
    except UnavailableError as error:
        return 0 if isinstance(error, NotFoundError) else None
    return stat.sequence if is_young and file.is_all_own(stat) else None
