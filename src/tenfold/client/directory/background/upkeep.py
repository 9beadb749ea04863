"""A directory that finishes what was begun in it, by this session or by one that died.

`stored/rules.py` says what each row counts as and what it needs. This starts the chores that do it.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import TypeVar

from tenfold.client.directory.background.chores import FREEING_AT_ONCE, RIDE_S, Chore, Hold, Rider, ended
from tenfold.client.directory.background.contested import Contested, check_uncontested
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.legacy import finishing as legacy
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.legacy.mending import mended, needs_mending
from tenfold.client.directory.names import TRASH_LABEL, fold
from tenfold.client.directory.removal import notices
from tenfold.client.directory.removal.freeing import free
from tenfold.client.directory.removal.removing import given_up
from tenfold.client.directory.renames import pointing
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import Sections
from tenfold.client.directory.stored import rules
from tenfold.client.directory.stored.asking import Presence, outcome_of, presence
from tenfold.client.directory.stored.rows import HOLD_S, LONGEST_UPLOAD_HOLD_S, Arrival, Change, Rows, hold_s
from tenfold.client.directory.stored.rules import Intent, Outcome, Pending, Step
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.filing import file_after, file_and_drop
from tenfold.client.directory.trash.trashed import is_bound_for_trash
from tenfold.client.directory.unshare import sealing
from tenfold.client.local.source import Data
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap

T = TypeVar("T")

STALLED_UPLOAD_S = 86_400
"""An upload that has not arrived takes no space, so it is given this long to outlast an outage."""
_CROWDED_S = 3.0
_REOPENING_S = 3.0
"""How long a lookup waits for what a dead restore has left to do. A large tree is finished in the background."""


class Upkeep:
    def __init__(self, session: Session, cap: Cap, *, shows_unmade: bool = False) -> None:
        """Without the write cap, a name whose file is not made yet is left out, unless the caller can show it empty."""
        self._shows_unmade = shows_unmade
        self.session = session
        self.cap = cap
        self.table = Table(session, cap, self._watch_move)
        self._chores = session.chores
        self.file = self.table.file

    # ---- Reading ----

    async def get(self, name: str) -> Entry | None:
        return (await self.get_each([name]))[0]

    async def get_each(self, names: list[str]) -> list[Entry | None]:
        """The entries of several names, as of one version."""
        found, hidden = await self.table.get_each(names)
        self._watch_each(hidden)
        if renamed := await pointing.as_they_stand(self, list(filter(None, found))):
            found = [renamed.get(fold(name), entry) for name, entry in zip(names, found, strict=True)]
        return [entry and await self._settled(entry) for entry in found]

    async def entries(self) -> list[Entry]:
        """As of one version, in order of their names."""
        return (await self.entries_with_version())[0]

    async def entries_with_version(self) -> tuple[list[Entry], str]:
        version, entries, hidden = await self.table.listing()
        self._watch_each(hidden)
        return await self._settled_each(entries), "" if any(entry.renaming for entry in entries) else version

    # ---- Changing ----

    async def edit(
        self,
        function: Callable[[Rows], Awaitable[T]],
        *,
        freeing: list[Chore] | None = None,
        known: Sequence[Entry] | None = None,
    ) -> T:
        """Runs `function` as one edit: again on the newer rows if another device saves first.

        The chores that free what it discarded are added to `freeing`. See `Table.edit` for `known`.
        """
        riders = self._chores.take_riders(self.cap)
        seen = [rider.seen for rider in riders if rider.seen]
        known = [*known, *seen] if known is not None and len(seen) == len(riders) else None

        async def edit(rows: Rows) -> T:
            for rider in riders:
                await rows.swap_unless_moving(rider.key, rider.change)
            return await function(rows)

        try:
            result, written, hidden = await self.table.edit(edit, keep_base=True, known=known)
        except legacy_renames.Unfinished as unsettled:
            with preparing():
                await legacy_renames.finish(self, unsettled.entry)
            self._chores.settling.append(unsettled.entry.cap)
            try:
                return await self.edit(edit, freeing=freeing)
            finally:
                self._chores.settling.remove(unsettled.entry.cap)
        for rider in riders:
            rider.saved = True
        posting: list[Chore] = []
        for row in written:
            if row.move:
                continue
            if legacy.is_due(row):
                self._start(row, partial(legacy_renames.turn, self, row))
            if row.state is State.NEW:
                self._chores.start(self.cap, row.name, partial(self._fill_soon, row))
            elif row.state is State.DISCARDED:
                chore = self._chores.start(self.cap, row.name, partial(self.free, row))
                if freeing is not None:
                    freeing.append(chore)
            elif is_bound_for_trash(row):
                chore = file_after(self, row, 0 if row.register else RIDE_S)
                if freeing is not None and row.register:  # Its other names must show the new count.
                    freeing.append(chore)
                chore = self._chores.start(
                    self.cap, row.name, partial(notices.after_own_removal, self.session, self.cap, row)
                )
                posting.append(chore)
            elif row.hidden and row.name not in self._chores.holds:
                self._hold(row)
        self._watch_each(hidden)
        await ended(posting, wait=True)
        return result

    async def fill(self, entry: Entry, data: Data = b"", sections: Sections | None = None) -> bool:
        """Gives the file of a new entry its first version. Returns False if it already has one.

        With `sections`, no trash gives way for it.
        """
        cap, chores = entry.write_cap, self._chores
        file = self.session.file(cap)
        if cap.directory and (seal := await sealing.inherited(self.session, self.cap, cap)):
            sections = (sections or {}) | seal
        async with chores.making.setdefault(cap, asyncio.Lock()):
            new_key = cap in chores.new_keys
            chores.new_keys.discard(cap)
            return not file.last_seen and await file.create(
                data, None, new_key=new_key, shared=True, sections=sections, history=True
            )

    @asynccontextmanager
    async def expecting(self, entry: Entry, *, replace: bool = True) -> AsyncIterator[Arrival]:
        """Records the entry's file before it takes any space. Unless the block has it received, it is freed."""
        async with self.expecting_each([entry], replace=replace) as (arrival,):
            yield arrival

    @asynccontextmanager
    async def expecting_each(self, entries: list[Entry], *, replace: bool) -> AsyncIterator[list[Arrival]]:
        """The same for several, in one edit. If the block ends well, each must have been received or given up."""

        async def expect(rows: Rows) -> list[Entry]:
            for entry in entries:
                await rows.check(entry, replace=replace)
            expected[:] = [await rows.hide(entry.without_caps(), State.EXPECTED) for entry in entries]
            return expected[:]

        expected: list[Entry] = []
        try:
            with preparing():
                expected[:] = await self.edit(expect, known=())
        except asyncio.CancelledError:  # The edit may be on its way.
            for row in expected:
                self.give_up(row)
            raise
        try:
            pairs = zip(entries, expected, strict=True)
            yield [Arrival(entry, row, self.session.file(entry.write_cap)) for entry, row in pairs]
        except BaseException:
            for row in expected:
                self.give_up(row)
            raise
        for row in expected:
            self.let_go(row)

    async def receive(self, function: Callable[[Rows], Awaitable[T]], rows: list[Entry], freeing: list[Chore]) -> T:
        """The edit that gives expected files their names. A renewal would only wait behind it."""
        holds = [hold for row in rows if (hold := self._chores.holds.get(row.name))]
        try:
            for hold in holds:
                hold.is_arriving = True
            return await self.edit(function, freeing=freeing, known=rows)
        finally:
            for hold in holds:
                hold.is_arriving = False

    async def mend(self, entry: Entry) -> None:
        """If 0.2.0 has left another file's key in the entry, this sends the whole file."""
        if needs_mending(entry):
            change = await mended(self.session, entry)
            await self.edit(lambda rows: rows.swap(entry.name, change))

    def reopen(self, entry: Entry) -> Chore:
        """Lets an entry that has come out of a trash take saves again."""
        return self._chores.start(self.cap, entry.name, partial(notices.after_return, self.table, entry))

    def give_up(self, row: Entry) -> Chore:
        """Frees the file of a row that this session holds, unless it has been given a name."""
        self.let_go(row)
        return self._chores.start(self.cap, row.name, partial(self._discard, row, given_up))

    def let_go(self, row: Entry) -> None:
        """Stops renewing a row."""
        if hold := self._chores.holds.pop(row.name, None):
            hold.renewing.cancel()

    def leave_on_close(self, row: Entry) -> None:
        """If the session ends while it holds this row, the row stays for a later one."""
        if hold := self._chores.holds.get(row.name):
            hold.give_up = partial(self.let_go, row)

    def later(self, key: str, change: Change, seen: Entry | None = None) -> Chore:
        """Changes a row with the directory's next edit, or soon."""
        rider = Rider(key, change, seen)

        async def ride() -> None:
            await self._chores.pause(self.cap, RIDE_S)
            if not rider.saved:
                await self.edit(lambda rows: rows.swap_unless_moving(key, change), known=[seen] if seen else None)

        chore = self._chores.start(self.cap, key, ride)
        self._chores.add_rider(self.cap, rider)
        return chore

    async def tidy(self) -> list[Entry]:
        """Frees what dead sessions have left, after waiting to see if an upload is renewed. Returns the entries."""

        async def tidy(row: Entry) -> None:
            if row.state is State.EXPECTED:
                left_s = self._left_s(row)  # One that is too long comes from a wrong clock.
                await asyncio.sleep(left_s if left_s <= LONGEST_UPLOAD_HOLD_S else HOLD_S[row.state])
            if row.state is not State.HELD or not 0 < self._left_s(row) < 2 * HOLD_S[row.state]:
                await self._discard(row, partial(_given_up_if, row))

        writable = isinstance(self.cap, WriteCap)
        _, entries, hidden = await (self.table.without_moves() if writable else self.table.listing())
        if hidden:
            await file_and_drop(self.session, self.cap.write_cap(), list(filter(is_bound_for_trash, hidden)))
            await each([row for row in hidden if not is_bound_for_trash(row)], tidy, FREEING_AT_ONCE)
            _, entries, _ = await self.table.listing()  # An expected file may have got its name meanwhile.
        if writable and any(map(_is_unfinished, entries)):
            await legacy.finish_each(self, entries)
            for entry in [entry for entry in entries if entry.renaming and entry.renaming.is_heir]:
                await self.edit(partial(Rows.get, name=entry.name))
            _, entries, _ = await self.table.listing()
        return await self._settled_each(entries)

    # ---- Chores ----

    async def _settled_each(self, entries: list[Entry]) -> list[Entry]:
        if renamed := await pointing.as_they_stand(self, entries, is_listing=True):
            entries = list(filter(None, (renamed.get(fold(entry.name), entry) for entry in entries)))
        unsure = [entry for entry in entries if _is_unfinished(entry)]
        settled = dict(zip(unsure, await each(unsure, self._settled), strict=True))
        return list(filter(None, (settled.get(entry, entry) for entry in entries))) if unsure else entries

    async def _settled(self, row: Entry) -> Entry | None:
        """What a named row counts as. With the write cap, this also starts what is left to do."""
        for intent in rules.intents(row):
            if (entry := await self._counted(intent)) != row:
                return entry and await self._settled(entry)
        if row.is_reopening and self._is_unattended(row) and not TRASH_LABEL.match(row.name):
            await asyncio.wait([self.reopen(row)], timeout=_REOPENING_S)
        if row.state is State.NAMED and legacy.is_left(row):
            self._start(row, partial(legacy.finish_soon, self, row))
        return row

    async def _counted(self, intent: Intent) -> Entry | None:
        row, outcome = intent.row, Outcome.OPEN
        with suppress(TenfoldError):  # One file that is out of reach must not hide the directory.
            outcome = await outcome_of(self.session, intent)
            if intent.next_step(outcome) is Step.MAKE_FILE:
                if not isinstance(row.cap, WriteCap):
                    return row if self._shows_unmade else None
                await self._fill_unasked(row)
                outcome = Outcome.DONE
        if intent.next_step(outcome) is Step.REWRITE:
            self._rewrite_soon(intent, outcome)
        elif intent.change is Pending.UNSHARING:
            # The old file may have been closed and deleted since its row was read.
            return (await self.table.get_each([row.name]))[0][0]
        return intent.counts_as(outcome)

    def _rewrite_soon(self, intent: Intent, outcome: Outcome) -> None:
        row = intent.row
        if intent.change is not Pending.MAKING:
            self._start(row, lambda: self.edit(lambda rows: rows.get(row.name)))
        elif outcome is Outcome.OFF:
            self._start(row, lambda: self.edit(partial(drop_unmade, row)))
        elif self._is_unattended(row):
            self._mark_made(row)

    def _watch_move(self, row: Entry, outcome: Outcome) -> None:
        """Its own session is most likely at it. An open move is in nobody's way, so it is given long."""

        async def settle(rows: Rows) -> None:
            if await rows.stored(key) == row:
                await rows.row(key)

        async def watch() -> None:
            is_due = await self._chores.pause(self.cap, HOLD_S[State.HELD if is_open else State.DISCARDED])
            if (is_due or not is_open) and (await self.table.stored_each([key]))[0] == [row]:
                await self.edit(settle)

        key, is_open = fold(row.name), outcome is Outcome.OPEN
        if isinstance(self.cap, WriteCap) and not self._chores.has(self.cap, chore := f"{key}/{outcome.name}"):
            self._chores.start(self.cap, chore, watch)

    def _start(self, row: Entry, chore: Callable[[], Awaitable[object]]) -> None:
        if self._is_unattended(row):
            self._chores.start(self.cap, row.name, chore)

    def _is_unattended(self, row: Entry) -> bool:
        return isinstance(self.cap, WriteCap) and not self._chores.has(self.cap, row.name)

    async def _fill_soon(self, entry: Entry) -> None:
        """Whoever named the file has a moment to give it content, which saves an empty version."""
        await self._chores.pause(self.cap, RIDE_S)
        await self._fill_unasked(entry)
        self._mark_made(entry)

    async def _fill_unasked(self, entry: Entry) -> None:
        """A directory's maker makes room for it, if that is wanted. A restore must not."""
        await self.fill(entry, b"", {} if entry.write_cap.directory else None)

    def _mark_made(self, entry: Entry) -> None:
        def made(old: Entry | None) -> Entry | None:
            is_new = old and old.cap == entry.cap and old.state is State.NEW
            return old.but(state=State.NAMED, until_s=0) if old and is_new else old

        self.later(entry.name, made, entry)

    def _hold(self, row: Entry) -> None:
        now = asyncio.get_running_loop().time

        async def renew() -> None:
            while True:
                await asyncio.sleep((due := hold.due) - now())
                if hold.due == due:
                    await asyncio.shield(self._chores.start(self.cap, row.name, partial(self._renew_all, row.state)))

        due = now() + min(self._left_s(row), hold_s(self.session, row.state)) / 3
        hold = Hold(self.cap, row, asyncio.create_task(renew()), partial(self.give_up, row), due)
        self._chores.holds[row.name] = hold

    async def _renew_all(self, state: State) -> None:
        """One save renews all of this session's rows here that have the state."""

        async def renew(rows: Rows) -> None:
            for hold in holds:
                if (row := await rows.row(hold.row.name)) and row.state is state:
                    await rows.renew(row)

        now = asyncio.get_running_loop().time
        holds = [hold for hold in self._chores.holds.values() if (hold.directory, hold.row.state) == (self.cap, state)]
        began_at = now()
        for hold in holds:
            hold.due = began_at + hold_s(self.session, state) / 3
        if holds := [hold for hold in holds if not hold.is_arriving]:
            await self.table.edit(renew, known=[hold.row for hold in holds])
            self._chores.renewal_s = now() - began_at

    def _watch_each(self, hidden: list[Entry]) -> None:
        now = asyncio.get_running_loop().time()
        for row in hidden:
            if self._chores.has(self.cap, row.name) or now < self._chores.put_off.get(row.name, now):
                continue
            if rules.hidden_step(row) is Step.FILE_IN_TRASH:
                file_after(self, row, HOLD_S[State.DISCARDED])
            else:
                self._chores.start(self.cap, row.name, partial(self._watch, row, self._left_s(row)))

    async def _watch(self, row: Entry, delay_s: float) -> None:
        """A session that is about to end cannot wait for the row's time, but a discarded row needs no waiting."""
        if await self._chores.pause(self.cap, delay_s) or rules.hidden_step(row) is Step.FREE:
            await self._take_over(row)

    async def _take_over(self, row: Entry) -> None:
        """Frees the file of another session's row, unless that has changed since it was seen."""
        (now,), _ = await self.table.get_each([row.name])
        if row.name in self._chores.holds:  # It was seen before the edit that made it had returned.
            return
        if now == row:
            stalled = row.state is State.EXPECTED and self._now_s() < row.until_s + STALLED_UPLOAD_S
            if not (
                stalled and await presence(self.session.file(row.write_cap)) in (Presence.ABSENT, Presence.UNKNOWN)
            ):
                await self._discard_unless_crowded(row)
        elif now:
            self._chores.start(self.cap, now.name, partial(self._watch, now, self._left_s(now)))

    async def _discard_unless_crowded(self, row: Entry) -> None:
        """If this edit has to wait long for its turn, so may the one that is to renew the row or name its file."""
        may_be_waiting = row.state is State.EXPECTED and self._now_s() < row.until_s + LONGEST_UPLOAD_HOLD_S
        try:
            async with asyncio.timeout(_CROWDED_S if may_be_waiting else None):
                now = await self._change_hidden(row, partial(_given_up_if, row))
        except TimeoutError:
            self._chores.start(self.cap, row.name, partial(self._watch, row, HOLD_S[State.EXPECTED]))
        else:
            await self._free_if_discarded(now)

    async def _discard(self, row: Entry, change: Change) -> None:
        await self._free_if_discarded(await self._change_hidden(row, change))

    async def _change_hidden(self, row: Entry, change: Change) -> Entry | None:
        """The rows of a batch share one save, as they did when they were written."""

        async def swap(rows: Rows) -> Entry | None:
            await check_uncontested(self.session, self.cap, row, rows.draft)
            return await rows.swap(row.name, change)

        with suppress(Contested, NotFoundError):  # Whoever deleted the directory has freed its rows.
            return (await self.table.edit(swap))[0]
        return None

    async def _free_if_discarded(self, row: Entry | None) -> None:
        with suppress(NotFoundError):
            if row and row.state is State.DISCARDED:
                await self.free(row)

    async def free(self, row: Entry) -> None:
        """Frees the file of a discarded row, and then drops the row."""
        await free(self, row)

    def _left_s(self, row: Entry) -> int:
        return max(0, row.until_s - self._now_s())

    def _now_s(self) -> int:
        return max(0, self.session.peers.host.wall_us() // 10**6)


async def drop_unmade(seen: Entry, rows: Rows) -> None:
    """For a new entry whose file is deleted, as by a maker who gave up."""
    if (now := await rows.get(seen.name)) and now.cap == seen.cap:
        await rows.rewrite(rules.making(now), Outcome.OFF)


def _is_unfinished(entry: Entry) -> bool:
    return rules.is_in_doubt(entry) or entry.is_reopening or legacy.is_left(entry)


def _given_up_if(seen: Entry, row: Entry | None) -> Entry | None:
    return given_up(row) if row == seen else row
