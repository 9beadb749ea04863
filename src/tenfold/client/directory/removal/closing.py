"""Removing an empty directory, so that no name can arrive in it afterwards.

Its entry is first marked as closing. Then one save of the directory itself, on the very version that was seen empty,
takes its name. That save sets `Tag.EMPTIED`, with which the directory refuses new names, and the entry then goes to the
trash. The directory keeps its key, so its caps work again once it is restored. A final removal deletes it instead.
"""

import logging
from contextlib import suppress
from functools import partial

from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.errors import NoSuchEntryError, NotEmptyError, preparing
from tenfold.client.directory.links.removed_links import check_final
from tenfold.client.directory.names import fold
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.removal.births import how_if_young, young_row
from tenfold.client.directory.removal.removing import PASSES, Removal
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import is_closed
from tenfold.client.directory.stored.rows import Rows, removal_time_us
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.filing import doubt_names_under
from tenfold.client.directory.trash.fingerprints import fingerprint_of, stamp_of
from tenfold.client.directory.trash.missing_trash import has_trash
from tenfold.client.directory.trash.trashed import closing
from tenfold.client.directory.trees.walking import check_none_missing
from tenfold.client.write.draft import Draft
from tenfold.client.write.removed import TRASHED
from tenfold.errors import (
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    vouched,
)
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.sections import Tag

log = logging.getLogger(__name__)


async def has_nothing_to_restore(holder: Upkeep, directory: Entry) -> bool:
    """Whether it has never had a name in it, which its trash or its earlier versions might keep."""
    with suppress(NotFoundError), vouched():
        if directory.counted:
            stat = await holder.session.file(directory.write_cap).stat()
            return not (stat.size or await has_trash(holder.session, directory.write_cap))
    return True


async def _holds_nothing(session: Session, directory: Entry) -> bool:
    """Whether it is empty, and nothing is in its trash or on the way there.

    That is enough for one that has lived moments: its earlier versions show no time but those.
    """
    with suppress(NotFoundError), vouched():
        if directory.counted:
            _, entries, hidden = await Table(session, directory.write_cap).listing()
            return not (entries or hidden or await has_trash(session, directory.write_cap))
    return True


async def remove_directory(holder: Upkeep, entry: Entry, *, recursive: bool, final: bool, began_us: int = 0) -> bool:
    """Does what has to come before the entry is discarded. Returns True if that has taken its name already."""
    assert entry.cap
    label, above = f"the directory {entry.name!r}", frozenset([holder.cap])
    with suppress(NotFoundError), vouched():
        if entry.cap == holder.cap or await has_other_names(holder.session, entry):
            if recursive:
                await doubt_names_under(holder.session, entry)
            elif await Upkeep(holder.session, entry.cap).entries():
                raise NotEmptyError(f"{label} is not empty")
            return False
        await _take_holds(holder, entry.cap)
        await holder.session.chores.finished(entry.cap)
        if recursive:
            await prepare_to_delete(holder.session, entry.write_cap)
            return False
        for _ in range(PASSES):
            with preparing():
                version = await Removal(holder.session).empty(entry.cap, label, above, recursive=False, final=final)
                if final:
                    await Removal(holder.session).empty_trash(entry.write_cap, above)
            if await _close(holder, entry, version, began_us, final=final):
                return True
            await holder.session.chores.finished(entry.cap)
            if await has_other_names(holder.session, entry):
                raise ConflictError(f"{entry.name!r} was moved or linked by someone else meanwhile")
        raise NotEmptyError(f"{label} is not empty")
    return False


async def prepare_to_delete(session: Session, directory: WriteCap, *, recursive: bool = True) -> None:
    """For a whole tree. A name that a killed command has removed elsewhere must not keep its hard links alive."""
    under = (await check_none_missing(session, directory)).items
    linked = [item for item in under if item.entry.register and (recursive or item.removed_us)]
    are_settled = False
    with suppress(TenfoldError):
        are_settled = await session.trash.settle_names(*(item.entry for item in linked))
    await check_final(session, [item for item in under if recursive or item.removed_us])
    if not are_settled:
        log.warning("the caps of a hard link in this tree may go on working: it may have a name out of your reach")
    await each([item.entry for item in linked if not item.removed_us], partial(doubt_names_under, session))


async def _close(holder: Upkeep, entry: Entry, version: str, began_us: int, *, final: bool) -> bool:
    """Takes the name of an empty directory. Returns False if it was changed or named meanwhile."""
    now_us = own_us = max(0, holder.session.peers.host.wall_us())
    if not final and holder.session.chores.births.is_recent(entry, now_us):
        with preparing():
            final = await _holds_nothing(holder.session, entry)
    now_us = now_us if final else await removal_time_us(holder.session, holder.cap)

    def marked(now: Entry) -> Entry:
        notes = {} if final else {"began_us": began_us, "fingerprint": fingerprint_of([stamp_of(now)])}
        return closing(now, now_us, own_us, final=final).noting(**notes)

    async def mark_emptied(draft: Draft) -> None:
        if draft.snapshot and draft.snapshot.header.section(Tag.EMPTIED):
            raise DeletedError(f"{entry.name!r} has been removed")
        if not draft.base.is_as_at(version):
            raise ConflictError
        draft.sections[Tag.EMPTIED] = b"\1"

    async def mark(rows: Rows) -> Entry:
        now = await rows.found(entry.name, entry)
        if now.register not in (entry.register, 0):  # The move that brought it here may have dropped its register.
            raise ConflictError(f"{entry.name!r} was moved or linked by someone else meanwhile")
        await rows.set(now.name, marked(now))
        return now.but(state=State.NAMED, until_s=0)

    async def finish(rows: Rows) -> None:
        now = await (rows.row(fold(entry.name)) if final else rows.get(entry.name))
        if final and now and now.cap == entry.cap:
            await (rows.remove(now) if now.register or now.next_cap else rows.set(now.name, None))

    with preparing():
        entry = await holder.edit(mark)
    closed, table = marked(entry), Table(holder.session, entry.write_cap)
    try:
        # A move counts its name and then looks for the mark, so one of the two sees the other.
        if entry.register and await has_other_names(holder.session, entry):
            raise ConflictError
        await (table.file.delete(if_version=version) if final else table.edit(_keep_rows, check=mark_emptied))
    except TenfoldError as error:
        if isinstance(error, ConflictError | RefusedError):
            with suppress(TenfoldError):  # Another remover may rely on this mark, and has to be stopped first.
                await stop_closing(holder.session, entry)
                holder.later(entry.name, lambda old: entry if old == closed else old)
        if isinstance(error, ConflictError):
            return False
        raise
    holder.session.chores.start(holder.cap, entry.name, partial(holder.edit, finish))
    if final:
        delete_companions = partial(Removal(holder.session).delete_companions, entry.write_cap)
        holder.session.chores.start(holder.cap, entry.name, delete_companions)
    return True


async def reopen(session: Session, directory: Cap) -> None:
    """Lets a restore fill a directory in the trash again. For everybody else, a notice takes the place of its mark."""

    async def unmark(draft: Draft) -> None:
        if draft.snapshot and draft.snapshot.header.section(Tag.EMPTIED):
            draft.sections[Tag.EMPTIED] = b""
            draft.sections[Tag.REMOVED] = draft.sections.get(Tag.REMOVED) or TRASHED

    table = Table(session, directory)
    with preparing():
        if (await table.file.own_header()).section(Tag.EMPTIED):
            await table.edit(_keep_rows, check=unmark)


async def _keep_rows(rows: Rows) -> None:
    pass


async def _take_holds(holder: Upkeep, child: Cap) -> None:
    """Files that are still in use here must outlive the directory in which they had their names."""
    below = Upkeep(holder.session, child)
    for hold in list(holder.session.chores.holds.values()):
        if hold.directory == child and hold.row.state is State.HELD:
            with preparing():
                await holder.edit(partial(_hold_here, hold.row))
                await below.edit(partial(Rows.set, name=hold.row.name, entry=None))
            below.let_go(hold.row)


async def _hold_here(row: Entry, rows: Rows) -> None:
    if how := how_if_young(row):
        await rows.renew(young_row(rows.session.peers.host.random.randbytes(4), row, State.HELD, row.sequence, how))
    else:
        await rows.hide(row, State.HELD)


async def stop_closing(session: Session, directory: Entry) -> None:
    """Whoever is removing an empty directory takes only the version that they saw, so any save stops them."""
    nothing = Entry.for_cap("-", WriteCap(session.peers.host.random.randbytes(KEY_BYTES)), owned=True)
    try:
        await Upkeep(session, directory.write_cap).edit(lambda rows: rows.discard(nothing))
        if await is_closed(session, directory.but(state=State.CLOSING)):
            raise NotFoundError
    except NotFoundError:
        raise NoSuchEntryError(f"{directory.name!r} does not exist") from None
