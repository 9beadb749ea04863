"""Moving a name from one directory to another, atomically.

No save spans two files, so one save of a third decides (`format/verdict.py`):

1. An edit of the source marks the row as *leaving*, with a fresh ticket.
2. An edit of the destination adds an *arriving* row with that ticket, or gives a *replaced* row its heir.
3. The verdict is saved. This is the move.
4. Each row is rewritten as what it now counts as (`stored/rules.py`).

Whoever reads a marked row asks for the verdict, so the file has exactly one name at every moment, wherever its mover
dies. Whoever changes a marked row first saves the verdict "called off", unless one comes soon. That takes only the
write cap of one of the directories, so a dead mover blocks nobody. A live one starts again.

A directory must not end up under itself, which is ruled out before step 2 and after (`trees/nesting.py`). The caps of a
replaced file follow the same verdict (`renames/pointers.py`). Any number of rows could share one ticket.
`model/moves.py` checks these rules.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from itertools import pairwise

from tenfold.client.api.file import File
from tenfold.client.directory.background.chores import Chore, ended
from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, Move, Role, State
from tenfold.client.directory.errors import (
    BeingUnsharedError,
    EntryExistsError,
    IntoItselfError,
    NameTooLongError,
    NoSuchEntryError,
    finishing,
    preparing,
)
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.legacy import moves as legacy_moves
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.moves import tickets, veils
from tenfold.client.directory.names import fold
from tenfold.client.directory.register import doubt_name
from tenfold.client.directory.removal import unlinking
from tenfold.client.directory.removal.closing import has_nothing_to_restore, stop_closing
from tenfold.client.directory.removal.unlinking import release
from tenfold.client.directory.renames import origin, pointers, pointing
from tenfold.client.directory.renames.pointers import CalledOffError, Moved, Plan, SameFile, Terms
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored import rules
from tenfold.client.directory.stored.asking import verdict_on
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import without_trash_notes
from tenfold.client.directory.trees import nesting
from tenfold.client.directory.unshare import sealing
from tenfold.errors import (
    BadInputError,
    BygoneError,
    ConflictError,
    OutcomeUnknownError,
    RefusedError,
    TenfoldError,
)
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.sections import Tag
from tenfold.format.verdict import Ticket, Verdict

ATTEMPTS = 3
_TRIES = 8
"""How often a move or a link starts, if others keep calling it off."""
_LONGEST_PAUSE_S = 5.0
_MAX_ROW_BYTES = 2800
"""With its key. A page with a longer row might not split in two."""

Trail = Callable[[], Awaitable[list[Entry]]]
Across = Callable[[Upkeep, str, Upkeep, str, Terms, Trail | None, list[Chore]], Awaitable[Moved]]


async def rename(
    source: Upkeep,
    name: str,
    target: Upkeep,
    new_name: str,
    terms: Terms,
    across: Across,
    *,
    trail: Trail | None,
    program: Hashable,
    wait: bool,
) -> Entry | None:
    """See `Directory.rename`. Between two directories it goes by `across`."""
    target.cap.write_cap()
    freeing: list[Chore] = []

    async def attempt() -> Moved:
        if target.cap != source.cap:
            source.session.chores.moved_from.append(source.cap)
            return await across(source, name, target, new_name, terms, trail, freeing)
        return await pointing.rename_within(source, name, new_name, terms, program, freeing)

    try:
        _, displaced = await attempt()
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
        if target.cap != source.cap:
            await check_outside(target, moved)
        await unlinking.remove(target, new_name, seen=displaced, final=await has_nothing_to_restore(source, displaced))
        with finishing(f"the empty directory {new_name!r} is removed, but {name!r} may not have taken its place"):
            await attempt()
    release(source, displaced, terms.in_use)
    await ended(freeing, wait)
    return displaced


class Change:
    """One attempt at a move or a link: the rows that it has marked with its ticket, and their verdict."""

    def __init__(self, session: Session, freeing: list[Chore]) -> None:
        self._session, self._freeing = session, freeing
        self._marked: dict[Upkeep, str] = {}
        self._ticket: Ticket | None = None
        self._judge: File | None = None
        """While it is held, it remembers the verdict. Rewrites that share a save would each ask for theirs in turn."""

    def use(self, holder: Upkeep, name: str, ticket: Ticket) -> None:
        """For a ticket that other files get before any row does. A failure then calls it off too."""
        self._marked[holder], self._ticket = fold(name), ticket

    async def mark(self, holder: Upkeep, rows: Rows, row: Entry, move: Move) -> None:
        key, row, peers = fold(row.name), row.but(move=move), self._session.peers
        if move.role is not Role.LEAVING:
            row = veils.veiled(row, peers.host.random.randbytes(KEY_BYTES), self._session.secret)
        if len(key.encode() + row.pack(holder.cap.write_cap())) > _MAX_ROW_BYTES:
            raise NameTooLongError(f"the name and the targets are too long to replace {row.name!r}; remove it first")
        await rows.set(row.name, row)
        self._marked[holder], self._ticket = key, move.ticket

    async def run(self, name: str, prepare: Callable[["Change"], Awaitable[None]]) -> None:
        """Raises `CalledOffError` if someone else has given the verdict first."""
        try:
            with preparing():
                await prepare(self)
            if not await self._commit():
                raise CalledOffError(name)
        except BaseException as error:
            is_refused = isinstance(error, RefusedError | BadInputError | SameFile)
            # Once a rival has called it off, a refusal may be about an entry that has left the source.
            is_stale = is_refused and self._ticket and await verdict_on(self._session, self._ticket) is Verdict.OFF
            await self._clear_up(wait=is_refused)
            if is_stale:
                raise CalledOffError(name) from error
            raise
        await self._rewrite()

    async def _clear_up(self, *, wait: bool) -> None:
        """After an outage or an interruption, the caller is not kept waiting for this."""

        async def call_off() -> None:
            assert self._ticket
            await verdict_on(self._session, self._ticket, call_off=True)
            await self._rewrite()

        if holder := next(iter(self._marked), None):
            await ended([self._session.chores.start(holder.cap, "/", call_off)], wait)

    async def _commit(self) -> bool:
        assert self._ticket
        with suppress(BygoneError):  # The key was used before disks were lost.
            self._judge = self._session.file(self._ticket.cap)
            return await self._judge.decide(self._ticket.number, done=True) is Verdict.DONE
        return False

    async def _rewrite(self) -> None:
        """Step 4, which any later session can do too. Those who watch a directory see the new name come first."""

        async def rewrite(key: str, rows: Rows) -> None:
            if (
                (row := await rows.stored(key))
                and row.move
                and self._ticket
                and row.move.ticket.cap == self._ticket.cap
            ):
                await rows.row(key)

        for holder, key in reversed(self._marked.items()):
            with suppress(TenfoldError):
                await holder.edit(partial(rewrite, key), freeing=self._freeing)


async def carry_out(
    session: Session, name: str, prepare: Callable[[Change], Awaitable[None]], freeing: list[Chore]
) -> None:
    """`prepare` marks the rows. Rivals call each other off, so each pauses at random before it starts again."""
    host = session.peers.host
    for tries in range(1, _TRIES + 1):
        began_us = host.wall_us()
        with suppress(CalledOffError):
            return await Change(session, freeing).run(name, prepare)
        await asyncio.sleep(host.random.random() * min(tries * (host.wall_us() - began_us) / 10**6, _LONGEST_PAUSE_S))
    raise ConflictError(f"someone else keeps moving or changing {name!r}")


async def move(
    source: Upkeep,
    name: str,
    target: Upkeep,
    new_name: str,
    terms: Terms,
    trail: Trail | None,
    freeing: list[Chore],
    *,
    first: Callable[[Change], Awaitable[Ticket]] | None = None,
) -> Moved:
    """Each attempt begins with `first`, which gives the ticket after marking whatever else is to share the verdict."""
    session = source.session
    moved: Moved | None = None

    async def leave(change: Change, ticket: Ticket | None, rows: Rows) -> tuple[Entry, Ticket]:
        entry = tickets.next_attempt(found := terms.movable(await rows.found(name)))
        if terms.leaves_share is False and not found.may_have_left_share:
            entry = entry.but(private_serial=entry.serial)
        if entry.next_cap:
            raise BeingUnsharedError(name)
        if legacy_marks.is_half_renamed(entry):
            raise legacy_renames.Unfinished(entry)
        if not ticket:
            await tickets.issue(session, ticket := tickets.for_move(session, source.cap.write_cap(), entry))
        note_passage(rows)
        if not legacy_marks.second_key(entry):
            await change.mark(source, rows, entry, Move(ticket, Role.LEAVING))
        if entry.counted and (terms.leaves_trash or rows.is_in_trash):  # Caps reach into a removed tree.
            entry = entry.but(is_reopening=target.cap not in session.chores.refilling)
        return await origin.departing(rows, entry), ticket

    async def arrive(change: Change, entry: Entry, ticket: Ticket, rows: Rows) -> Plan | None:
        nonlocal moved
        note_passage(rows)
        is_repeat = legacy_moves.is_other_end(old := await rows.get(new_name), entry)
        if not is_repeat:
            old = await rows.check(entry, replace=terms.replace)
        if not old:
            moved = Moved(entry, None)
            await change.mark(target, rows, entry, Move(ticket, Role.ARRIVING))
            return None
        await legacy_renames.check_finished(session, old, entry)
        plan = None if is_repeat else await pointers.plan(rows, old, entry, terms)
        heir = entry.but(name=old.name)
        moved = Moved(heir, None if heir.is_link_to(old) else old)
        await change.mark(target, rows, old, Move(ticket, Role.REPLACED, heir))
        return plan

    async def prepare(change: Change) -> None:
        entry, ticket = await source.edit(partial(leave, change, await first(change) if first else None))
        if legacy_marks.second_key(entry):
            await source.mend(entry)
            raise CalledOffError(name)
        if entry.kind is Kind.DIRECTORY and trail:
            await _clear_the_way(trail, target, entry)
        if entry.kind is Kind.DIRECTORY and entry.counted:
            await check_outside(target, entry)  # The mark would give its cap to those who have only the inner one's.
        plan = await target.edit(
            partial(arrive, change, as_open(without_trash_notes(entry)).but(name=new_name), ticket)
        )
        if entry.kind is Kind.DIRECTORY and entry.counted:
            await _rule_out_a_ring(entry, target)
            if entry.state is State.CLOSING:
                await stop_closing(session, entry)
        if moved and moved.displaced and not moved.displaced.names_same(entry):
            await doubt_name(session, moved.displaced)
        if plan:
            await pointers.announce(session, plan, ticket)

    await sealing.check_open(session, name, source.cap, target.cap)
    await carry_out(session, name, prepare, freeing)
    assert moved
    if moved[0].is_reopening and (error := await asyncio.shield(target.reopen(moved[0]))):
        raise OutcomeUnknownError(f"{new_name!r} has its name, but may not take saves yet: {error}") from error
    if session.hints.is_automatic and (cap := moved[0].cap):  # A folder may know it from before an edit elsewhere.
        session.hints.note_saved(cap)
    return moved


def note_passage(rows: Rows) -> None:
    """Tells a walk that a name may pass between this directory and another. See `Walk.despite_moves`."""
    rows.draft.sections[Tag.MOVES] = rows.session.peers.host.random.randbytes(8)


def as_open(entry: Entry) -> Entry:
    """The removal of an empty directory concerns only the name that it began with."""
    return entry.but(state=State.NAMED, until_s=0) if entry.state is State.CLOSING else entry


async def check_outside(destination: Upkeep, directory: Entry) -> None:
    if await nesting.lies_in(destination.session, [Entry.for_cap("", destination.cap)], directory):
        raise IntoItselfError(directory.name) from None


async def _rule_out_a_ring(directory: Entry, destination: Upkeep) -> None:
    """Calls off any move that would put the destination under the directory. That may have finished meanwhile."""
    session = destination.session
    for _ in range(ATTEMPTS):
        way = await nesting.way_down(session, directory.write_cap, destination.cap, passing=True)
        if way is None:
            return
        rivals = [edge for edge in way if edge.entry.move or edge.entry.state in nesting.PASSING]
        if not rivals:
            raise IntoItselfError(directory.name)
        holder, row = rivals[0]
        if row.move:
            await verdict_on(session, row.move.ticket, call_off=True)
        elif error := await asyncio.shield(Upkeep(session, holder).give_up(row)):
            raise error
    raise ConflictError("someone else is moving the destination")


async def _clear_the_way(trail: Trail, destination: Upkeep, directory: Entry) -> None:
    """Returns once the trail to the destination has been read with no move under way on it.

    That keeps the path whole even if it goes through links, which `trees/nesting.py` does not follow.
    """

    async def stands(step: tuple[Entry, Entry]) -> bool:
        holder, entry = step
        assert holder.cap
        (row,), _ = await Table(session, holder.cap).stored_each([entry.name])
        if row and row.move:
            verdict = await verdict_on(session, row.move.ticket, call_off=True)
            row = rules.moving(row).counts_as(verdict) if verdict else row
        return bool(row and entry.cap in (row.cap, row.next_cap))

    session = destination.session
    for _ in range(ATTEMPTS):
        entries = await trail()
        if nesting.is_on(entries, directory):
            raise IntoItselfError(directory.name)
        if entries[-1].cap == destination.cap and all(await each(pairwise(entries), stands)):
            return
    raise ConflictError("someone else is moving the destination")
