"""Putting what `tenfold mv -f` is about to replace into the trash. A program's rename is a save, and keeps nothing.

The file itself cannot go there: its caps are to show the one that takes its name, and content is signed for one key.
So the trash gets a copy first, and without one nothing is replaced. At a full quota the copy uses the overdraft, and
only if that is not enough do scraps give way.
"""

from contextlib import AbstractAsyncContextManager, aclosing, nullcontext, suppress
from functools import partial
from typing import IO

from tenfold.client.directory import databases
from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import HasCountsError, NotKeptError, ReplacedError, preparing
from tenfold.client.directory.location import Info
from tenfold.client.directory.moves.moving import ATTEMPTS
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.renames.pointers import Kept
from tenfold.client.directory.shortages.overdraft import Sections, finding_room, may_owe
from tenfold.client.directory.stored.rows import Rows, removal_time_us
from tenfold.client.local.scratch import scratch_file
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import NotFoundError, RefusedError, UnavailableError, UnvouchedError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.deed import owner_of
from tenfold.format.sections import Tag

_SMALL_BYTES = 1 << 17
"""Servers let each of several uploads have the same free room. The overdraft covers a few of this size."""


async def force(
    source: GridPath, target: GridPath, copying: AbstractAsyncContextManager[object], seen: Info | None = None
) -> Entry | None:
    """Renames, and returns the entry that lost its name. If another file has taken that meanwhile, it is copied too.

    With `seen`, only that version of the target is replaced.
    """

    async def attempt() -> Entry | None:
        async with copying:
            kept = await _keep(source, target)
        if seen and kept.entry and not (kept.entry.names_same(seen.entry) and kept.sequence in (0, seen.sequence)):
            raise ReplacedError(target.name)
        if not kept.entry:
            return await source.rename(target, kept=kept)
        async with databases.replacing(target.grid, await target.holder(), kept.entry, str(target)):
            return await source.rename(target, kept=kept)

    for _ in range(ATTEMPTS):
        with suppress(NotKeptError):
            return await attempt()
    return await attempt()


async def _keep(source: GridPath, target: GridPath) -> Kept:
    moved, old = await each([source, target], GridPath.find)
    if not (moved and old) or Kind.DIRECTORY in (moved.kind, old.kind):
        return Kept()
    if moved.names_same(old) or moved.is_link_to(old):
        return Kept()
    if old.counted and not moved.counted:  # The file itself goes to the trash.
        return Kept(old)
    holder = await target.holder()
    try:
        with preparing():
            if old.counted:  # A hard link too, since its other names may be replaced at the same moment.
                return Kept(old, await _trash_copy(target, holder, old))
            await holder.edit(partial(Rows.trash, entry=old))
            return Kept(old)
    except HasCountsError:
        raise
    except (RefusedError, UnavailableError) as error:
        error.args = (f"the trash got no copy of {target}, so it stays; 'tenfold rm' needs no copy ({error})",)
        raise


async def _trash_copy(target: GridPath, holder: Upkeep, old: Entry) -> int:
    """Returns the number of the version, or 0 if the file is gone."""

    async def download(version: Snapshot) -> tuple[Stat, bytes]:
        if version.header.section(Tag.ONCE):
            raise HasCountsError(old.name)
        content.seek(0)
        content.truncate()
        async with aclosing(version.stream()) as parts:
            async for part in parts:
                content.write(part)
        return version.stat, owner_of(version.header.deed).key

    at_us = await removal_time_us(holder.session, holder.cap)  # What is removed from here on is newer than the copy.
    with scratch_file(target.grid.folder) as content:
        try:
            stat, owner = await holder.session.file(old.write_cap).look(download)
        except UnvouchedError:
            raise
        except NotFoundError:
            return 0
        is_own = old.sole_name and owner == holder.session.peers.identity.admission.key
        may_overdraw = partial(may_owe, freed_bytes=stat.size if is_own else 0)
        if stat.size:
            is_harmless = is_own and stat.size <= _SMALL_BYTES
            async with nullcontext() if is_harmless else holder.session.chores.borrowing:  # Each must see what is owed.
                await finding_room(partial(_trash_content, holder, old, stat, content, at_us), may_overdraw)
        return stat.sequence


async def _trash_content(
    holder: Upkeep, old: Entry, stat: Stat, content: IO[bytes], at_us: int, sections: Sections | None
) -> None:
    async def end_overdraft(draft: Draft) -> None:
        draft.sections[Tag.OVERDRAFT] = b""

    async def trash(rows: Rows) -> None:
        await rows.receive(arrival)
        await rows.trash(copy.timed(old.modified_ns(stat), arrival.file.last_seen), at_us=at_us)

    cap = WriteCap(holder.session.peers.host.random.randbytes(KEY_BYTES))
    copy = Entry.for_cap(old.name, cap, old.mode, owned=True)
    async with holder.expecting(copy) as arrival:
        content.seek(0)
        await arrival.file.create(content, None, new_key=True, sections=sections, history=True)
        if sections and any(sections.values()):
            await arrival.file.edit(end_overdraft)
        await holder.edit(trash)
