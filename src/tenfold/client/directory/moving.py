"""Giving a file a further name, and moving it from one directory to another, which is that and a removal.

No save spans two files, so a move is five:

1. Stamp the source with a fresh token, and give it a register (see `register.py`).
2. Add a hidden row at the destination, so that whoever finds it abandoned takes the token out again.
3. Count the token in the register.
4. Turn the hidden row into the new name.
5. Remove the source, but only if it still has the stamp. If not, someone else got in first: undo step 4.

The file has a name at every moment. If the move is cut off after step 4 it has two, and both are counted. A move of a
directory also clears the stamps above its destination, so two that are moved into each other cannot both be lost.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from itertools import pairwise

from tenfold.client.directory.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.errors import NoSuchEntryError, PathError, finishing, preparing
from tenfold.client.directory.mending import mend
from tenfold.client.directory.register import FIRST, Register
from tenfold.client.directory.rows import Arrival, Rows
from tenfold.client.directory.session import Session, new_token
from tenfold.client.directory.upkeep import Upkeep
from tenfold.errors import ConflictError, NotFoundError, OutcomeUnknownError
from tenfold.format.caps import Cap

ATTEMPTS = 3

InUse = Callable[[Entry], bool]
Trail = Callable[[], Awaitable[list[Entry]]]


async def move_within(rows: Rows, name: str, new_name: str, *, replace: bool, in_use: InUse) -> Entry | None:
    entry = await rows.found(name)
    await rows.set(name, None)
    displaced = await rows.put(entry.but(name=new_name, mover=0), replace=replace)
    if displaced:
        await rows.discard(displaced, hold=in_use(displaced))
    return displaced


async def link(source: Upkeep, name: str, destination: Upkeep, new_name: str) -> Entry:
    stamped, token = await _stamp(source, name)
    entry = stamped.but(name=new_name, mover=0, token=token, owned=stamped.kind is Kind.FILE)

    async def add(rows: Rows) -> None:
        if arrival:
            await rows.receive(arrival)
        await rows.put(entry, replace=False)

    async with _counted(stamped, destination, entry, replace=False) as arrival:
        # Whoever removed the source before it had a register has deleted the file.
        now = await source.get(name)
        if not (now and (now.cap, now.register) == (stamped.cap, stamped.register)):
            raise NoSuchEntryError(f"{name!r} does not exist")
        await destination.edit(add)
    return entry


class Move:
    def __init__(self, source: Upkeep, name: str, destination: Upkeep, new_name: str) -> None:
        self._source, self._name = source, name
        self._destination, self._new_name = destination, new_name

    async def run(self, *, replace: bool, in_use: InUse, trail: Trail | None, freeing: list[Chore]) -> Entry | None:
        """Returns the entry that lost the new name."""
        source, destination = self._source, self._destination
        stamped, token = await _stamp(source, self._name)
        entry = stamped.but(name=self._new_name, token=token)
        if entry.kind is Kind.DIRECTORY and trail:
            with preparing():
                await _clear_the_way(trail, destination, stamped)

        async def add(rows: Rows) -> tuple[Entry | None, Entry | None]:
            if arrival:
                await rows.receive(arrival)
            displaced = await rows.put(entry, replace=replace)
            if not (displaced and displaced.counted):
                return displaced, None
            # It is expected back if the move has to be undone.
            return displaced, await rows.hide(displaced, State.HELD if in_use(displaced) else State.EXPECTED)

        async def leave(rows: Rows) -> bool:
            if (old := await rows.get(self._name)) and old.mover == token:
                await rows.remove(old)
            return bool(old and old.mover == token)

        async with _counted(stamped, destination, entry, replace=replace) as arrival:
            displaced, held = await destination.edit(add)
        leaving: list[Chore] = []
        try:
            with finishing(f"{self._name!r} has its new name, but may still have the old one too"):
                left = await source.edit(leave, freeing=leaving)
                undone = not left and await destination.edit(lambda rows: _undo(rows, entry, displaced, held))
        finally:
            if held and held.state is State.EXPECTED:
                leaving.append(destination.give_up(held))
                freeing.append(leaving[-1])
        if undone:
            if held:
                destination.let_go(held)
            raise ConflictError(f"{self._name!r} was moved or changed by someone else meanwhile")
        if not left:
            raise OutcomeUnknownError(f"someone else moved or changed {self._name!r} meanwhile; it may have both names")
        destination.session.chores.start(destination.cap, entry.name, lambda: self._finish(entry, leaving))
        return displaced

    async def _finish(self, entry: Entry, leaving: list[Chore]) -> None:
        """If the new name is the only one, the register can go. Whoever adds another stamps the entry first."""
        if leaving:
            await asyncio.wait(leaving)
        register = Register(self._destination.session, entry) if entry.register else None
        alone = register and await register.tokens() == [entry.token]

        async def finish(rows: Rows) -> None:
            if (now := await rows.get(entry.name)) and now.mover == entry.mover:
                now = now.but(owned=True, register=0, token=FIRST) if alone else now
                await rows.set(now.name, now.but(mover=0))
                if register and alone:
                    await rows.discard(Entry.for_cap(now.name, register.file.cap, owned=True))

        await self._destination.edit(finish)


async def contains(session: Session, top: Cap, directory: Cap) -> bool:
    """Whether a directory is `top`, or lives somewhere under it."""

    async def below(cap: Cap) -> list[Entry]:
        try:
            return await Upkeep(session, cap).entries()
        except NotFoundError:
            return []

    level, seen = [top], {top}
    while level and directory not in seen:
        found = (entry for entries in await each(level, below) for entry in entries if entry.counted)
        level = [entry.cap for entry in found if entry.cap and entry.cap.directory and entry.cap not in seen]
        seen.update(level)
    return directory in seen


async def _stamp(source: Upkeep, name: str) -> tuple[Entry, int]:
    token = new_token(source.session)

    async def stamp(rows: Rows) -> Entry:
        entry = await rows.found(name)
        entry = entry.but(mover=token, register=token, token=FIRST) if entry.sole_name else entry.but(mover=token)
        await rows.set(entry.name, entry)
        return entry

    with preparing():
        stamped = await source.edit(stamp)
        if stamped.borrowed_key:
            await mend(source, stamped)
            stamped = await source.edit(stamp)
        return stamped, token


@asynccontextmanager
async def _counted(
    stamped: Entry, destination: Upkeep, entry: Entry, *, replace: bool
) -> AsyncIterator[Arrival | None]:
    """Steps 2 and 3. A symlink or a link frees nothing, so its names need no counting."""
    if not stamped.counted:
        yield None
        return
    async with destination.expecting(entry, replace=replace) as arrival:
        with preparing():
            await Register(destination.session, stamped).add(entry.token, new_key=stamped.register == entry.token)
        yield arrival


async def _undo(rows: Rows, entry: Entry, displaced: Entry | None, held: Entry | None) -> bool:
    now, kept = await rows.get(entry.name), held and await rows.row(held.name)
    if not now or now.mover != entry.mover or (held and not (kept and kept.state is held.state)):
        return False
    await rows.remove(now)
    if held:
        await rows.set(held.name, None)
    if displaced:
        await rows.set(displaced.name, displaced)
    return True


async def _clear_the_way(trail: Trail, destination: Upkeep, directory: Entry) -> None:
    """Returns once the trail to the destination has been read with no move under way on it.

    Calling a move off is not enough, because it may have finished in the meantime.
    """
    for _ in range(ATTEMPTS):
        entries = await trail()
        # A directory with several names may also lie under the one that is being moved, by a path other than this.
        linked = any(above.register for above in entries) and directory.counted
        if any(above.cap == directory.cap for above in entries) or (
            linked and await contains(destination.session, directory.write_cap, destination.cap)
        ):
            raise PathError(f"{directory.name!r} cannot be moved into itself")
        stamped = [(holder.cap, above.name) for holder, above in pairwise(entries) if above.mover and holder.cap]
        if not stamped and entries[-1].cap == destination.cap:
            return
        for holder, name in stamped:
            await Upkeep(destination.session, holder).edit(partial(_call_off, name))
    raise ConflictError("someone else is moving the destination")


async def _call_off(name: str, rows: Rows) -> None:
    await rows.swap(name, lambda old: old and old.but(mover=0))
