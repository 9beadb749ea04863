"""Carrying out a rename within one directory, and reading the rows of one that is under way. See `pointers.py`."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from tenfold.client.api.file import File
from tenfold.client.directory.adding.arriving import copy_as_conflict
from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.errors import HasCountsError, NotKeptError, preparing
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.names import conflict_name, fold
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.removal import notices
from tenfold.client.directory.renames import pointers, renaming
from tenfold.client.directory.renames.asides import Aside
from tenfold.client.directory.renames.origin import noting_name
from tenfold.client.directory.renames.pointers import CalledOffError, InUse, Kept, Moved, Plan, Terms, lasting_cap
from tenfold.client.directory.stored.rows import HOLD_S, Rows
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.client.write.once import merge_counts
from tenfold.errors import ConflictError, NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.features import PROTOCOL_6

log = logging.getLogger(__name__)

_ATTEMPTS = 8


class _Begun(NamedTuple):
    moved: Moved
    plan: Plan | None = None
    """Without one, the edit has done everything."""


class _NoSave(Exception):
    pass


class _Changed(ConflictError):
    pass


# ---- Renaming ----


async def rename_within(
    holder: Holder, name: str, new_name: str, terms: Terms, program: Hashable, freeing: list[Chore]
) -> Moved:
    """The chores that finish the rename, and free what it has replaced, are added to `freeing`."""

    async def begin(rows: Rows) -> _Begun:
        entry = noting_name(legacy_marks.unstamped(terms.movable(await rows.found(name))))
        await rows.set(name, None)
        heir = entry.but(name=new_name)
        if old := await rows.check(heir, replace=terms.replace):
            await legacy_renames.check_finished(rows.session, old, entry)
            if plan := await pointers.plan(rows, old, entry, terms):
                await _mark(rows, plan, entry, keeps_name=False)
                return _Begun(Moved(heir.but(name=old.name), old), plan)
            heir = await pointers.succeed(rows, old, entry.but(name=new_name))
        await rows.set(heir.name, heir)
        return _Begun(Moved(heir, None if heir is old else old))

    chores = holder.session.chores
    async with chores.renaming.setdefault((holder.cap, fold(new_name)), asyncio.Lock()):
        moved = await _run(holder, begin, freeing)
    if moved.entry.kind is Kind.FILE and moved.entry.counted:
        file = holder.session.file(moved.entry.write_cap)
        seen, now_us = await _last_seen(file), holder.session.peers.host.wall_us()
        chores.asides.note_move((program, fold(new_name), holder.cap), Aside(fold(name), file, now_us, seen))
    return moved


async def end_save(
    holder: Holder, name: str, seen: Entry | None, program: Hashable, in_use: InUse, freeing: list[Chore]
) -> Entry | None:
    """If removing this name ends a save (see `asides.py`), does that and returns the entry.

    What another device has saved to the file since it was moved is first copied to a conflict's name. A file with
    `once` counts cannot be replaced, so it gets the new content, and its name back. If there is no room for either, the
    file itself gets a conflict's name, and keeps its caps. Its counts are then copied to the one that has its name.
    """
    copied = 0

    def check_known(aside: Aside, stat: Stat) -> None:
        if not stat.unchanged_since(max(copied, aside.file.own_through(aside.seen) if aside.seen else 0)):
            raise _Changed("another device has saved it meanwhile")

    async def begin(aside: Aside, rows: Rows) -> _Begun:
        def check(header: Header, stat: Stat) -> None:
            assert plan
            plan.check(header, stat)
            if not plan.decider:
                check_known(aside, stat)

        old = await rows.found(name, seen)
        if old.cap != aside.file.cap or not (heir := await _heir_of(rows, aside)) or old.names_same(heir):
            raise _NoSave
        await legacy_renames.check_finished(rows.session, old, heir)
        if not (plan := await pointers.plan(rows, old, heir, Terms(True, True, in_use))):
            raise _NoSave
        await _mark(rows, plan, heir, keeps_name=True)
        return _Begun(Moved(heir, old), plan._replace(check=check))

    async def save_in_place(aside: Aside, new: Snapshot) -> int:
        """Returns the number of the new file's version."""

        async def fill(draft: Draft) -> None:
            if not aside.heir or new.header.index != aside.heir.index:
                raise ConflictError("the new file has been replaced")
            check_known(aside, draft.base)
            await copy_content(new, draft)
            merge_counts(draft, new.header.section(Tag.ONCE), aside.heir.read_cap().read_key)

        nonlocal copied
        copied = (await aside.file.itself().commit(fill)).sequence
        return new.stat.sequence

    async def take_name_back(aside: Aside, sequence: int, rows: Rows) -> _Begun:
        """The new file ends, on the version that was copied. So no edit of it can be confirmed and left behind."""
        old = await rows.found(name, seen)
        if not (new := await rows.get(aside.name)) or new.cap != aside.heir:
            raise ConflictError("its name has been changed again")
        if not (plan := await pointers.plan(rows, new, old, Terms(True, False, in_use, kept=Kept(new, sequence)))):
            raise ConflictError("the new file has been linked or deleted")
        await _mark(rows, plan, old.but(mode=new.mode), keeps_name=False)
        return _Begun(Moved(old, new), plan)

    async def hand_over(aside: Aside, heir: Cap) -> Entry | None:
        try:
            return (await _run(holder, partial(begin, aside), freeing)).displaced
        except HasCountsError:
            if not (old := await holder.get(name)) or await has_other_names(holder.session, old):
                raise  # Those are to keep the old content.
        for _ in range(_ATTEMPTS):
            with preparing():
                sequence = await holder.session.file(heir).look(partial(save_in_place, aside))
            with suppress(NotKeptError):
                return (await _run(holder, partial(take_name_back, aside, sequence), freeing)).entry
        raise NotKeptError(aside.name)

    async def pass_on_counts(aside: Aside, heir: Cap) -> None:
        async def merge(draft: Draft) -> None:
            draft.stand_for_base()
            merge_counts(draft, counts, aside.file.cap.read_cap().read_key)

        if counts := (await aside.file.own_header()).section(Tag.ONCE):
            with preparing(), suppress(RefusedError, NotFoundError):
                await holder.session.file(heir).edit(merge)

    async def copy(aside: Aside, version: Snapshot) -> int:
        await copy_as_conflict(holder, aside.name, version)
        return version.stat.sequence

    async def keep(aside: Aside, rows: Rows) -> Entry:
        old = await rows.found(name, seen)
        await rows.set(old.name, None)
        await rows.put(old.but(name=conflict_name(aside.name, old.write_cap.index)), replace=False)
        return old

    aside = holder.session.chores.asides.get((program, fold(name), holder.cap))
    if not (aside and aside.heir):
        return None
    try:
        with suppress(_Changed):
            return await hand_over(aside, aside.heir)
        with preparing():
            copied = await aside.file.look(partial(copy, aside))
        return await hand_over(aside, aside.heir)
    except _NoSave:
        return None
    except RefusedError as reason:
        await pass_on_counts(aside, aside.heir)
        kept = await holder.edit(partial(keep, aside))
        log.warning("the former %r is kept, with its caps, as a conflict copy: %s", aside.name, reason)
        return kept


async def _mark(rows: Rows, plan: Plan, heir: Entry, *, keeps_name: bool) -> None:
    for row in renaming.marked(plan.old, heir, plan.decider, plan.turn, keeps_name=keeps_name):
        await rows.set(row.name, row)


async def _run(holder: Holder, begin: Callable[[Rows], Awaitable[_Begun]], freeing: list[Chore]) -> Moved:
    for _ in range(_ATTEMPTS):
        with suppress(CalledOffError):
            return await _attempt(holder, begin, freeing)
    return await _attempt(holder, begin, freeing)


async def _attempt(holder: Holder, begin: Callable[[Rows], Awaitable[_Begun]], freeing: list[Chore]) -> Moved:
    """Steps 1 and 2. Step 3 is a chore, for which this session's other edits of the two rows wait."""

    async def finish(plan: Plan) -> None:
        try:
            succession = None
            with suppress(TenfoldError):
                if is_done:
                    succession = await pointers.turn_pointers(session, plan.old, moved.entry, plan.cap, plan.section)
            outcome.set_result(succession)
            await holder.edit(partial(_settle, plan.old.name, plan.turn), freeing=freeing)
            chores.release(plan.old.write_cap, chores.in_use)
        finally:
            chores.pointing.pop((plan.cap, plan.turn), None)

    session, chores, is_done = holder.session, holder.session.chores, False
    moved, plan = await holder.edit(begin, freeing=freeing)
    if plan:
        outcome = chores.pointing[plan.cap, plan.turn] = asyncio.Future[renaming.Succession | None]()
        try:
            await pointers.decide(session, plan)
            is_done = True
        finally:
            freeing.append(chores.start(holder.cap, plan.old.name, partial(finish, plan)))
    return moved


async def _settle(name: str, turn: int, rows: Rows) -> None:
    """A later rename of the same row is left to its own session."""
    if (row := await rows.row(fold(name))) and row.renaming and row.renaming.turn == turn:
        await pointers.settle(rows, row)


async def _last_seen(file: File) -> Stat | None:
    with suppress(TenfoldError):
        return file.last_seen or await file.stat()
    return None


async def _heir_of(rows: Rows, aside: Aside) -> Entry | None:
    """The file that has taken the moved one's place, if its removal ends a save."""
    now_us, heir = rows.session.peers.host.wall_us(), await rows.get(aside.name)
    if aside.heir and heir and heir.cap == aside.heir:
        with suppress(NotFoundError):
            if aside.is_within_a_save(now_us, 0):
                return heir
            if aside.is_within_a_save(now_us, (await rows.session.file(aside.heir).stat()).size):
                return heir
    return None


# ---- Reading ----


async def as_they_stand(holder: Holder, rows: list[Entry], *, is_listing: bool = False) -> dict[str, Entry | None]:
    """By key, what those of these rows that are marked as `renaming` stand for. They must be of one version.

    If a deciding file is out of reach, a listing has both of its rows, and any other call fails.
    """

    async def ask(row: Entry) -> dict[str, Entry | None]:
        assert row.renaming
        keys = [fold(row.name), row.renaming.other]
        both = [row, marked[keys[1]]] if keys[1] in marked else (await holder.table.get_each(keys))[0]
        if both[0] == row:
            pair, section = renaming.pair(row, both[1]), b""
            _watch(holder, row)
            is_stale = True
            with suppress(*pointers.GONE, *[UnavailableError] * is_listing):
                if pair:
                    section = (await holder.session.file(pair.decider).own_header()).section(Tag.SUCCESSOR)
                    is_stale = bool(section) and not pair.is_done(section)
            # The rows may have been rewritten since they were read, and the deciding file turned or deleted.
            if not is_stale or both == (both := (await holder.table.get_each(keys))[0]):
                shown = pair.shown(section) if pair else [one.but(renaming=None) for one in both if one]
                return dict.fromkeys(keys) | {fold(one.name): one for one in shown}
        newer = await as_they_stand(holder, list(filter(None, both)), is_listing=is_listing)
        return dict(zip(keys, both, strict=True)) | newer

    marked = {fold(row.name): row for row in rows if row.renaming}
    asked = [row for row in rows if (mark := row.renaming) and not (mark.is_heir and mark.other in marked)]
    return {key: entry for found in await each(asked, ask) for key, entry in found.items()} if asked else {}


def _watch(holder: Holder, row: Entry) -> None:
    """Settles a rename if its own session does not. One that is about to end cannot wait, so it calls nothing off."""

    async def watch(turn: int) -> None:
        has_waited = await chores.pause(holder.cap, HOLD_S[State.DISCARDED])
        (now,), _ = await holder.table.get_each([row.name])
        if now == row and (has_waited or None in (await as_they_stand(holder, [row])).values()):
            await holder.edit(partial(_settle, row.name, turn))

    chores = holder.session.chores
    if row.renaming and isinstance(holder.cap, WriteCap) and not chores.has(holder.cap, row.name):
        chores.start(holder.cap, row.name, partial(watch, row.renaming.turn))


async def give_cap(
    holder: Holder, entry: Entry, *, must_note: bool = False, own_use: bool = False, by_name: bool = False
) -> Cap:
    """Restores keep private content from whatever is noted as given, so a cap for others `must_note` it.

    Release 0.7.0 would hand out a cap that is marked for `own_use` without taking that mark off.
    """
    assert entry.cap
    own_use &= entry.cap.directory and PROTOCOL_6 in holder.session.peers.groups.roster.features
    holder.session.chores.asides.forget(entry.cap)
    if isinstance(holder.cap, WriteCap) and (
        legacy_marks.is_half_renamed(entry) or legacy_renames.may_have_strays(entry)
    ):
        with suppress(TenfoldError):  # The file's own cap works too.
            entry = await legacy_renames.finish(holder, entry)
    is_first_bare = entry.by_name and not (by_name or own_use)
    if (cap := await lasting_cap(holder.session, entry)) and entry.pointer_given and not is_first_bare:
        return cap

    async def mark_given(rows: Rows) -> Cap | None:
        """A file that a move has brought gets the name's pointers only as its row is rewritten."""
        if (now := await rows.get(entry.name)) and now.cap == entry.cap:
            now = now if own_use else now.giving(by_name=by_name)
            if cap := await lasting_cap(holder.session, now):
                await rows.set(now.name, now.but(pointer_given=True))
                return cap
            await rows.set(now.name, now.but(given=True, own_use=own_use and not now.is_shared))
        return None

    if entry.counted and isinstance(holder.cap, WriteCap):
        await holder.mend(entry)
        if cap or is_first_bare or not entry.given or (entry.own_use and not own_use):
            with suppress(*[TenfoldError] * (not must_note)), preparing():
                cap = await holder.edit(mark_given) or cap
        elif entry.kind is Kind.DIRECTORY:
            await notices.lift_if_stale(holder.session, holder.cap, entry.write_cap)
    assert entry.cap
    return cap or entry.cap
