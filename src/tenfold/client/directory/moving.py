"""Giving a file a further name, and moving it from one directory to another, which is that and a removal.

No save spans two files, so a move is six:

1. Stamp the source with a fresh token, and give it a register (see `register.py`).
2. Add a hidden row at the destination, so that whoever finds it abandoned takes the token out again.
3. Count the token in the register.
4. Save the source's directory, if the source still has the stamp. Whoever removes it later sees the token.
5. Turn the hidden row into the new name.
6. Remove the source, if it still has the stamp and the new name is still there. If it has lost the stamp, someone else
   got in first: undo step 5. If either name is gone, the other stays.

The file has a name at every moment. If the move is cut off after step 5 it has two, and both are counted. A name that
step 6 drops never frees the file: if it turns out to have been the last, it goes to the trash.

Only one entry ever lists a pointer, so the new name gets those of the old one after step 6.

A directory must not end up under itself, which is ruled out before step 3 (see `nesting.py`). Its move also clears the
stamps on the path to its destination, so that path still leads there afterwards, even if it goes through links.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

from tenfold.client.directory import nesting, pointing, sealing, unlinking
from tenfold.client.directory.chores import Chore, ended
from tenfold.client.directory.closing import has_nothing_to_restore, stop_closing
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.errors import (
    BeingUnsharedError,
    EntryExistsError,
    IntoItselfError,
    NoSuchEntryError,
    finishing,
    preparing,
)
from tenfold.client.directory.handover import await_pointers, bring_along, take_name
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.pointers import (
    Moved,
    SameFile,
    Terms,
    is_name_of,
    lasting_cap,
)
from tenfold.client.directory.register import FIRST, MustBegin, Register, Use, first_register
from tenfold.client.directory.removing import with_pointers_packed
from tenfold.client.directory.rows import Arrival, Rows
from tenfold.client.directory.session import new_token
from tenfold.client.directory.table import Table
from tenfold.client.directory.trashed import without_trash_notes
from tenfold.client.directory.unlinking import release
from tenfold.client.directory.upkeep import Upkeep
from tenfold.errors import ConflictError, NotFoundError, OutcomeUnknownError, RefusedError, TenfoldError
from tenfold.format.caps import WriteCap

ATTEMPTS = 3

Trail = Callable[[], Awaitable[list[Entry]]]


@dataclass
class _Stamp:
    entry: Entry
    sole: Entry | None
    """What the entry was before, if this has given it its register, which is neither made nor named elsewhere yet."""


async def rename(
    source: Upkeep,
    name: str,
    target: Upkeep,
    new_name: str,
    terms: Terms,
    *,
    trail: Trail | None,
    program: Hashable,
    wait: bool,
) -> Entry | None:
    """See `Directory.rename`."""
    target.cap.write_cap()
    if target.cap != source.cap:
        await sealing.check_open(target.session, target.cap, new_name)
    freeing: list[Chore] = []

    async def move() -> Moved:
        if target.cap != source.cap:
            return await Move(source, name, target, new_name).run(terms, trail, freeing)
        return await pointing.rename_within(source, name, new_name, terms, program, freeing)

    try:
        _, displaced = await move()
    except SameFile:
        return None
    except EntryExistsError:
        # One directory may take the place of another that is empty.
        displaced = await target.get(new_name) if terms.replace else None
        if not (displaced and displaced.kind is Kind.DIRECTORY):
            raise
        moved = await source.get(name)
        if not moved:
            raise NoSuchEntryError(f"{name!r} does not exist") from None
        if moved.names_same(displaced) and not moved.counted:
            raise IntoItselfError(name) from None  # A link must not take the place of what it leads to.
        if target.cap != source.cap and await nesting.lies_in(source.session, [Entry.for_cap("", target.cap)], moved):
            raise IntoItselfError(name) from None
        await unlinking.remove(target, new_name, seen=displaced, final=await has_nothing_to_restore(source, displaced))
        with finishing(f"the empty directory {new_name!r} is removed, but {name!r} may not have taken its place"):
            await move()
    release(source, displaced, terms.in_use)
    await ended(freeing, wait)
    return displaced


async def further_name(destination: Upkeep, name: str, source: Upkeep, source_name: str) -> Entry:
    """See `Directory.link`. An entry that is not counted is only returned, for the caller to add."""
    destination.cap.write_cap()
    entry = await source.get(source_name)
    if entry is None:
        raise NoSuchEntryError(f"{source_name!r} does not exist")
    cap = entry.cap if entry.counted else None
    if isinstance(cap, WriteCap) and not await nesting.lies_in(
        destination.session, [Entry.for_cap("", destination.cap)], entry
    ):
        with suppress(IntoItselfError):  # Someone may have moved this directory there meanwhile.
            return await link(source, source_name, destination, name)
    cap = await lasting_cap(destination.session, entry) or entry.cap
    entry = entry.without_caps().but(name=name, cap=cap, owned=False, mover=0, register=0)
    entry = entry.but(token=0 if cap else new_token(destination.session), given=False, borrowed_key=b"", digest=b"")
    entry = entry.but(state=State.NAMED, until_s=0) if entry.state is State.CLOSING else entry
    return entry


async def link(source: Upkeep, name: str, destination: Upkeep, new_name: str) -> Entry:
    if destination.cap != source.cap:
        await sealing.check_open(destination.session, destination.cap, new_name)
    stamp = await _stamp(source, name)
    stamped, token = stamp.entry, stamp.entry.mover
    entry = stamped.without_caps().but(name=new_name, mover=0, token=token, owned=stamped.kind is Kind.FILE)

    async def add(rows: Rows) -> None:
        await _receive(rows, arrival)
        await rows.put(entry, replace=False)

    async def confirm(rows: Rows) -> None:
        """Whoever removed or replaced the source before this name was counted has ended the file."""
        now = await rows.found(name, stamped)
        if now.register != stamped.register or now.next_cap:
            raise NoSuchEntryError(f"{name!r} does not exist")
        await rows.set(now.name, now.but(mover=0) if now.mover == token else now)

    counted = _counted(source, stamp, destination, entry, replace=False)
    async with _unstamping(source, stamp), counted as (arrival, _):
        with preparing():
            await source.edit(confirm)
        await destination.edit(add)
    await Register(destination.session, entry).confirm()
    return entry


async def mark_unfinished(destination: Upkeep, seen: Entry) -> None:
    """For the second name that a move has left. Repeating the move then takes its place, and nobody can undo it."""

    async def mark(rows: Rows) -> None:
        entry = await rows.found(seen.name, seen)
        await rows.set(entry.name, entry.but(mover=new_token(destination.session)))

    with preparing():
        await destination.edit(mark)


class Move:
    def __init__(self, source: Upkeep, name: str, destination: Upkeep, new_name: str) -> None:
        self._source, self._name = source, name
        self._destination, self._new_name = destination, new_name

    async def run(self, terms: Terms, trail: Trail | None, freeing: list[Chore]) -> Moved:
        source, destination = self._source, self._destination
        stamp = await _stamp(source, self._name)
        stamped, token = stamp.entry, stamp.entry.mover
        entry = (
            without_trash_notes(stamped)
            .without_caps()
            .but(name=self._new_name, token=token if stamped.cap else stamped.token)
        )

        async def confirm(rows: Rows) -> None:
            now = await rows.found(self._name, stamped)
            if (now.mover, now.register) != (token, stamped.register):
                raise self._rival()

        async def add(rows: Rows) -> tuple[Moved, Entry | None]:
            await _receive(rows, arrival)
            moved, rest = await take_name(rows, entry, terms)
            if not (rest and rest.counted):
                return moved, None
            # It is expected back if the move has to be undone.
            return moved, await rows.hide(rest, State.HELD if terms.in_use(rest) else State.EXPECTED)

        async def leave(rows: Rows) -> Entry | None:
            """Returns what is left of the old name, unless that stays."""
            old = await rows.get(self._name)
            new = await look(destination, self._new_name) if old and old.mover == token else None
            if old and new and (is_name_of(new, stamped) or stamped.is_link_to(new)):
                return await _drop(rows, old.but(turning=False), destination, self._new_name)
            return None

        async with _unstamping(source, stamp):
            with preparing():
                if stamped.turning:
                    await legacy_renames.turn(source, stamped)
                if entry.kind is Kind.DIRECTORY and trail:
                    await _clear_the_way(trail, destination, stamped)
            counted = _counted(source, stamp, destination, entry, replace=terms.replace)
            async with counted as (arrival, rivals):
                if arrival:
                    with preparing():
                        await source.edit(confirm)
                moved, held = await destination.edit(add)
        leaving: list[Chore] = []
        try:
            with finishing(f"{self._name!r} has its new name, but may still have the old one too"):
                if rivals:  # They undo their moves only if they know of this name.
                    await Register(destination.session, entry).confirm()
                left = await source.edit(leave, freeing=leaving)
                undone = not left and await destination.edit(partial(self._undo, stamped, moved, held))
            if left:
                if left.pointers:
                    moved = moved._replace(entry=await self._pass_on_pointers(left, moved.entry, leaving))
                await await_pointers(destination, moved.entry)
                for chore in leaving:  # Until the old name is no longer counted, the file seems to have two.
                    await asyncio.shield(chore)
        finally:
            if held and held.state is State.EXPECTED:
                leaving.append(destination.give_up(held))
                freeing.append(leaving[-1])
        if undone:
            if held:
                destination.let_go(held)
            raise self._rival()
        if not left:
            raise OutcomeUnknownError(f"someone else moved or changed {self._name!r} meanwhile; it may have both names")
        destination.session.chores.start(destination.cap, entry.name, lambda: self._finish(entry, leaving))
        return moved

    def _rival(self) -> ConflictError:
        return ConflictError(f"{self._name!r} was moved or changed by someone else meanwhile")

    async def _undo(self, stamped: Entry, moved: Moved, held: Entry | None, rows: Rows) -> bool:
        entry, displaced = moved
        now, kept = await rows.get(entry.name), held and await rows.row(held.name)
        if not now or now.mover != entry.mover or (held and not (kept and kept.state is held.state)):
            return False
        if not (is_name_of(await look(self._source, self._name), stamped) or await self._has_lost(stamped, entry)):
            return False
        await _drop(rows, now.without_caps(), self._source, self._name)
        if held:
            await rows.set(held.name, None)
        if displaced:
            await rows.set(displaced.name, displaced)
        return True

    async def _has_lost(self, stamped: Entry, entry: Entry) -> bool:
        """Whether a rival is known to have given the file another name."""
        known = await Register(self._source.session, entry).confirmed() if entry.register else set()
        return bool(known - {stamped.token, entry.token})

    async def _pass_on_pointers(self, row: Entry, entry: Entry, leaving: list[Chore]) -> Entry:
        """If the new name is gone, or this is cut off, they stay with the file. See `Removal.free`."""

        async def take(rows: Rows) -> Entry | None:
            now = await rows.get(entry.name)
            if not (now and now.names_same(entry) and now.counted):
                return None
            await rows.set(now.name, now := await bring_along(rows, now, row))
            return now

        taken = None
        try:
            with finishing(f"{self._name!r} is moved, but its cap may change"):
                taken = await self._destination.edit(take, freeing=leaving)
        finally:
            leaving.append(self._source.give_up(row, pointers=not taken))
        return taken or entry

    async def _finish(self, entry: Entry, leaving: list[Chore]) -> None:
        """If the new name is the only one, the register can go. Whoever adds another stamps the entry first."""
        if leaving:
            await asyncio.wait(leaving)
        register = Register(self._destination.session, entry) if entry.register else None
        alone = register and await register.tokens() == [entry.token]

        async def finish(rows: Rows) -> None:
            if (now := await rows.get(entry.name)) and now.mover == entry.mover:
                now = now.but(owned=True, register=0) if alone else now
                await rows.set(now.name, now.but(mover=0))
                if register and alone:
                    await rows.discard(Entry.for_cap(now.name, register.file.cap, owned=True))

        await self._destination.edit(finish)
        if register and not alone:
            await register.confirm()


async def _stamp(source: Upkeep, name: str) -> _Stamp:
    token = new_token(source.session)

    async def stamp(rows: Rows) -> _Stamp:
        entry = await rows.found(name)
        if entry.next_cap:
            raise BeingUnsharedError(name)
        if sole := entry if entry.sole_name else None:
            entry = entry.but(register=first_register(source.cap.write_cap(), entry), token=FIRST)
            if (use := await Register(source.session, entry).use()) is Use.USED:
                use = await Register(source.session, entry := entry.but(register=token)).use()
            sole = sole if use is Use.UNMADE else None
        await rows.set(entry.name, entry := entry.but(mover=token))
        return _Stamp(entry.but(state=State.NAMED) if entry.state is State.CLOSING else entry, sole)

    async def stamp_once_begun() -> _Stamp:
        for _ in range(ATTEMPTS):
            try:
                return await source.edit(stamp)
            except MustBegin as needed:
                await needed.register.begin()
        raise ConflictError(f"{name!r} was moved or changed by someone else meanwhile")

    with preparing():
        first = await stamp_once_begun()
        if not first.entry.borrowed_key:
            return first
        await source.mend(first.entry)
        return await stamp_once_begun()


@asynccontextmanager
async def _unstamping(source: Upkeep, stamp: _Stamp) -> AsyncIterator[None]:
    """A refusal takes the stamp off again, so that the entry is not taken for one that is on its way.

    A register that was never made goes too. After lost disks, it would pass for one that had other names.
    """

    def unstamped(now: Entry | None) -> Entry | None:
        if not (now and now.mover == stamp.entry.mover):
            return now
        return now.but(mover=0, register=0, token=stamp.sole.token) if stamp.sole else now.but(mover=0)

    try:
        yield
    except (SameFile, OSError, RefusedError):
        with suppress(TenfoldError):
            await source.edit(lambda rows: rows.swap(stamp.entry.name, unstamped))
        raise


@asynccontextmanager
async def _counted(
    source: Upkeep, stamp: _Stamp, destination: Upkeep, entry: Entry, *, replace: bool
) -> AsyncIterator[tuple[Arrival | None, bool]]:
    """Steps 2 and 3, which a symlink or a link does not need. Also says whether a third name is counted."""
    stamped = stamp.entry
    if not stamped.counted:
        yield None, False
        return
    async with destination.expecting(entry, replace=replace) as arrival:
        is_first, stamp.sole = bool(stamp.sole), None
        with preparing():
            if stamped.kind is Kind.DIRECTORY:
                await _rule_out_a_ring(stamped, destination)
            register, is_link = Register(destination.session, stamped), not entry.mover
            names = await register.add(entry.token, new_key=is_first, stays=is_link)
            if stamped.kind is Kind.DIRECTORY:
                await _keep_open(source, stamped)
        yield arrival, names > 2


async def _receive(rows: Rows, arrival: Arrival | None) -> None:
    if arrival:
        row = await rows.row(arrival.row.name)
        if not (row and row.state is State.EXPECTED):
            raise ConflictError(f"someone else got in the way of {arrival.entry.name!r}, or took it for abandoned")
        await rows.receive(arrival)


async def _rule_out_a_ring(directory: Entry, destination: Upkeep) -> None:
    """Calls off any move that would put the destination under the directory. That may have finished meanwhile."""
    session = destination.session
    for _ in range(ATTEMPTS):
        way = await nesting.way_down(session, directory.write_cap, destination.cap, passing=True)
        if way is None:
            return
        rivals = [edge for edge in way if edge.entry.state in nesting.PASSING]
        if not rivals:
            raise IntoItselfError(directory.name)
        if error := await asyncio.shield(Upkeep(session, rivals[0].holder).give_up(rivals[0].entry)):
            raise error
    raise ConflictError("someone else is moving the destination")


async def _keep_open(source: Upkeep, directory: Entry) -> None:
    (now,), _ = await Table(source.session, source.cap).get_each([directory.name])
    if not (now and now.names_same(directory)) or now.state is State.CLOSING:
        await stop_closing(source.session, directory)


async def look(holder: Upkeep, name: str) -> Entry | None:
    """The row as it is stored. This starts no chore."""
    with suppress(NotFoundError):
        return (await Table(holder.session, holder.cap).get_each([name]))[0][0]
    return None


async def _drop(rows: Rows, entry: Entry, holder: Upkeep, name: str) -> Entry:
    """Gives up one end of a move for the other, which is `name` in `holder`. Returns its row.

    The row keeps the stamp, which says that the file has another name. It is held while it has pointers.
    """

    async def other_is_gone() -> bool:
        return not await look(holder, name)

    await rows.set(entry.name, None)
    if not entry.counted:
        return entry
    row = entry.hide(f"{entry.mover:016x}"[-8:], State.EXPECTED if entry.pointers else State.DISCARDED, 0)
    rows.session.chores.moved_out[row.name] = other_is_gone
    row = await rows.renew(with_pointers_packed(row.but(mover=entry.mover, mode=entry.mode)))
    return row.but(pointers=entry.pointers, turn=entry.turn)


async def _clear_the_way(trail: Trail, destination: Upkeep, directory: Entry) -> None:
    """Returns once the trail to the destination has been read with no move under way on it.

    Calling a move off is not enough, because it may have finished in the meantime.
    """
    for _ in range(ATTEMPTS):
        entries = await trail()
        if nesting.is_on(entries, directory):
            raise IntoItselfError(directory.name)
        stamped = [(holder.cap, above.name) for holder, above in pairwise(entries) if above.mover and holder.cap]
        if not stamped and entries[-1].cap == destination.cap:
            return
        for holder, name in stamped:
            await Upkeep(destination.session, holder).edit(partial(_call_off, name))
    raise ConflictError("someone else is moving the destination")


async def _call_off(name: str, rows: Rows) -> None:
    await rows.swap(name, lambda old: old and old.but(mover=0))
