"""What a directory does, outside its own edits, to keep the caps of replaced files alive. See `pointers.py`."""

import asyncio
from collections.abc import Hashable
from contextlib import suppress
from functools import partial

from tenfold.client.directory import pointers
from tenfold.client.directory.asides import Aside
from tenfold.client.directory.chores import RETRY_S, Chore
from tenfold.client.directory.entry import HIDDEN, Entry, Kind
from tenfold.client.directory.errors import finishing
from tenfold.client.directory.holder import Holder
from tenfold.client.directory.pointers import hand_over, lasting_cap, may_have_strays, with_strays
from tenfold.client.directory.removing import Before
from tenfold.client.directory.rescuing import Rescue
from tenfold.client.directory.rows import Rows
from tenfold.client.read.snapshot import Stat
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap


def point(holder: Holder, entry: Entry) -> Chore:

    def pointed(now: Entry | None) -> Entry | None:
        same = now and (now.cap, now.turn) == (entry.cap, entry.turn)
        return now.but(turning=False, replaced_at=()) if now and same else now

    async def run() -> None:
        try:
            await pointers.point(holder.session, entry, partial(Rescue, holder, entry.name))
        except TenfoldError:
            del pointing[key]
            holder.session.chores.start(holder.cap, entry.name, partial(_point_after, holder, entry, RETRY_S))
            raise
        holder.later(entry.name, pointed).add_done_callback(lambda _: pointing.pop(key))

    pointing, key = holder.session.chores.pointing, (entry.cap, entry.turn)
    if key not in pointing:
        pointing[key] = holder.session.chores.start(holder.cap, entry.name, run)
    return pointing[key]


async def await_pointers(holder: Holder, entry: Entry) -> None:
    """Whoever has the cap must see the new file by the time the call that replaced the old one returns."""
    with finishing(f"{entry.name!r} is replaced, but its cap may show the old content for a while"):
        if entry.turning and (error := await asyncio.shield(point(holder, entry))):
            raise error


async def take_over(holder: Holder, seen: Entry) -> None:
    """An unfinished move could still put the old file back. It no longer does once its stamp is gone."""

    def without_stamp(now: Entry | None) -> Entry | None:
        return now.but(mover=0) if now and now.turning else now

    name = seen.name.partition(HIDDEN)[0]
    (entry,), _ = await holder.table.get_each([name])
    if entry and entry.turning and entry.mover and (entry.cap, entry.turn) not in holder.session.chores.pointing:
        entry = await holder.edit(lambda rows: rows.swap(name, without_stamp))
    if entry and entry.turning and (error := await asyncio.shield(point(holder, entry))):
        raise error


def rescuer(holder: Holder, row: Entry) -> Before:
    rescue = Rescue(holder, row.name, row.replaced_at[0]) if row.replaced_at else None
    return partial(rescue.before_deleting, row.write_cap) if rescue else None


async def give_cap(holder: Holder, entry: Entry) -> Cap:
    assert entry.cap
    holder.session.chores.asides.forget(entry.cap)
    if isinstance(holder.cap, WriteCap) and (entry.turning or may_have_strays(entry)):
        with suppress(TenfoldError):  # The file's own cap works too.
            entry = await _with_its_pointers(holder, entry)
    if cap := await lasting_cap(holder.session, entry):
        return cap

    def given(now: Entry | None) -> Entry | None:
        return now.but(given=True) if now and now.cap == entry.cap else now

    if entry.counted and isinstance(holder.cap, WriteCap):
        await holder.mend(entry)
        if not entry.given:
            with suppress(TenfoldError):  # The mark matters only to later moves.
                await holder.edit(lambda rows: rows.swap(entry.name, given))
    assert entry.cap
    return entry.cap


async def note_move(holder: Holder, program: Hashable, name: str, moved: Entry) -> None:
    """A file that was renamed within its directory may have been moved aside for a save. See `asides.py`."""
    if moved.kind is Kind.FILE:
        seen = await _last_seen(holder, moved)
        holder.session.chores.asides.note_move(
            (program, moved.cap, holder.cap), name, holder.session.peers.host.wall_us(), seen
        )


async def end_save(holder: Holder, rows: Rows, program: Hashable, entry: Entry) -> pointers.Handover | None:
    """For an entry that is being removed. If that ends a save, its caps go to the file that has its former name."""
    aside = holder.session.chores.asides.get((program, entry.cap, holder.cap))
    if not (aside and (heir := await _heir_of(holder, rows, aside))):
        return None
    known = holder.session.file(entry.cap).own_through(aside.seen) if entry.cap and aside.seen else 1
    handover = await hand_over(rows, entry, heir, copied=known)
    heir = handover.heir.but(mover=0) if handover.heir.turning else handover.heir
    await rows.set(heir.name, heir)
    return handover._replace(heir=heir)


async def _point_after(holder: Holder, entry: Entry, delay_s: float) -> None:
    if await holder.session.chores.pause(holder.cap, delay_s):
        await take_over(holder, entry)


async def _with_its_pointers(holder: Holder, seen: Entry) -> Entry:
    """Finishes what a rename that died has left undone of them."""

    async def take(rows: Rows) -> Entry:
        entry = await with_strays(holder.session, await rows.found(seen.name, seen))
        await rows.set(entry.name, entry)
        return entry

    if may_have_strays(seen):
        await holder.session.trash.settle_names(seen)
        if await with_strays(holder.session, seen) != seen:
            seen = await holder.edit(take)
    if seen.turning:
        await take_over(holder, seen)
    return seen


async def _last_seen(holder: Holder, entry: Entry) -> Stat | None:
    with suppress(TenfoldError):
        if entry.counted:
            return (file := holder.session.file(entry.write_cap)).last_seen or await file.stat()
    return None


async def _heir_of(holder: Holder, rows: Rows, aside: Aside) -> Entry | None:
    """The file that has taken the moved one's place, if its removal ends a save. See `asides.py`."""
    now_us, heir = holder.session.peers.host.wall_us(), await rows.get(aside.name) if aside.heir else None
    if aside.heir and heir and heir.cap == aside.heir:
        with suppress(NotFoundError):
            if aside.is_within_a_save(now_us, 0):
                return heir
            if aside.is_within_a_save(now_us, (await holder.session.file(aside.heir).stat()).size):
                return heir
    return None
