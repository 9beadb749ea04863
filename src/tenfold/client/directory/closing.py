"""Removing an empty directory, which is deleted first and loses its name by that."""

from contextlib import suppress
from functools import partial

from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.errors import NoSuchEntryError, NotEmptyError, preparing
from tenfold.client.directory.missing_trash import has_trash
from tenfold.client.directory.names import fold
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.removing import PASSES, Removal
from tenfold.client.directory.rows import Rows, removal_time_us
from tenfold.client.directory.session import Session
from tenfold.client.directory.table import Table
from tenfold.client.directory.trashed import closing
from tenfold.client.directory.upkeep import Upkeep
from tenfold.errors import ConflictError, NotFoundError, OutcomeUnknownError, RefusedError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES


async def has_nothing_to_restore(holder: Upkeep, directory: Entry) -> bool:
    """Whether it is empty, and nothing is in its trash or on the way there."""
    with suppress(NotFoundError):
        if directory.counted:
            _, entries, hidden = await Table(holder.session, directory.write_cap).listing()
            return not (entries or hidden or await has_trash(holder.session, directory.write_cap))
    return True


async def remove_directory(holder: Upkeep, entry: Entry, *, recursive: bool, final: bool) -> bool:
    """Does what has to come before the entry is discarded. Returns True if that has taken its name already."""
    assert entry.cap
    label, above = f"the directory {entry.name!r}", frozenset([holder.cap])
    with suppress(NotFoundError):
        if entry.cap == holder.cap or await has_other_names(holder.session, entry):
            if not recursive and await Upkeep(holder.session, entry.cap).entries():
                raise NotEmptyError(f"{label} is not empty")
            return False
        await _take_holds(holder, entry.cap)
        await holder.session.chores.finished(entry.cap)
        if recursive:
            return False
        for _ in range(PASSES):
            try:
                with preparing():
                    version = await Removal(holder.session).empty(entry.cap, label, above, recursive=False, final=final)
            except RefusedError as refusal:
                if final or not refusal.short_bytes:
                    raise
                return False  # There is no room for its trash, so it is kept whole, with the rows that it holds.
            if final:
                with preparing():
                    await Removal(holder.session).empty_trash(entry.write_cap, above)
            if await _close(holder, entry, version, final=final):
                return True
            if await has_other_names(holder.session, entry):
                raise ConflictError(f"{entry.name!r} was moved or linked by someone else meanwhile")
        raise NotEmptyError(f"{label} is not empty")
    return False


async def _close(holder: Upkeep, entry: Entry, version: str, *, final: bool) -> bool:
    """Deletes an empty directory, which takes its name too. Returns False if it was changed or named meanwhile."""

    now_us = max(0, holder.session.peers.host.wall_us())
    if not final and holder.session.chores.births.is_recent(entry, now_us):
        with preparing():
            final = not await has_trash(holder.session, entry.write_cap)
    now_us = now_us if final else await removal_time_us(holder.session, holder.cap)

    async def mark(rows: Rows) -> Entry:
        now = await rows.found(entry.name, entry)
        if now.register not in (entry.register, 0):  # The move that brought it here may have dropped its register.
            raise ConflictError(f"{entry.name!r} was moved or linked by someone else meanwhile")
        await rows.set(now.name, closing(now, now_us, final=final))
        return now.but(state=State.NAMED, until_s=0)

    async def finish(rows: Rows) -> None:
        """A session of 0.3.0 may have dropped the entry already, knowing nothing of its trash."""
        now = await rows.row(fold(entry.name))
        if now and now.cap == entry.cap:
            await (rows.remove(now) if now.register or now.next_cap else rows.set(now.name, None))
        await rows.keep_trash_of(closed)

    with preparing():
        entry = await holder.edit(mark)
    closed = closing(entry, now_us, final=final)
    try:
        # A move counts its name and then looks for the mark, so one of the two sees the other.
        if entry.register and await has_other_names(holder.session, entry):
            raise ConflictError
        await holder.session.file(entry.write_cap).delete(if_version=version)
    except TenfoldError as error:
        if not isinstance(error, OutcomeUnknownError | NotFoundError):
            holder.later(entry.name, lambda old: entry if old == closed else old)
        if isinstance(error, ConflictError):
            return False
        raise
    holder.session.chores.start(holder.cap, entry.name, partial(holder.edit, finish))
    holder.session.chores.start(
        holder.cap, entry.name, partial(Removal(holder.session).delete_companions, entry.write_cap)
    )
    return True


async def _take_holds(holder: Upkeep, child: Cap) -> None:
    """Files that are still in use here must outlive the directory in which they had their names."""
    below = Upkeep(holder.session, child)
    for hold in list(holder.session.chores.holds.values()):
        if hold.directory == child and hold.row.state is State.HELD:
            with preparing():
                await holder.edit(partial(Rows.hide, entry=hold.row, state=State.HELD))
                await below.edit(partial(Rows.set, name=hold.row.name, entry=None))
            below.let_go(hold.row)


async def stop_closing(session: Session, directory: Entry) -> None:
    """Whoever is removing an empty directory deletes only the version that they saw, so any save stops them."""
    nothing = Entry.for_cap("-", WriteCap(session.peers.host.random.randbytes(KEY_BYTES)), owned=True)
    try:
        await Upkeep(session, directory.write_cap).edit(lambda rows: rows.discard(nothing))
    except NotFoundError:
        raise NoSuchEntryError(f"{directory.name!r} does not exist") from None
