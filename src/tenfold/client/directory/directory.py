"""The operations on one directory, by name. Every front end goes through these.

Each takes effect at one save, and may be cut off at any moment. What is removed goes to the trash. What is replaced
or removed for good is freed in the background. With `wait`, the operation returns only after that; and a file for which
`in_use` is true is kept until `Chores.release`.
"""

import asyncio
from collections.abc import Callable, Hashable
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial
from typing import NamedTuple

from tenfold.client.directory import moving, nesting
from tenfold.client.directory.asides import Aside
from tenfold.client.directory.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import DEFAULT_MODES, MODE_BITS, Entry, Kind, State, check_time
from tenfold.client.directory.errors import (
    EntryExistsError,
    IntoItselfError,
    NoSuchEntryError,
    NotEmptyError,
    finishing,
    preparing,
)
from tenfold.client.directory.filing import doubt_names_under
from tenfold.client.directory.missing_trash import has_trash
from tenfold.client.directory.moving import InUse, Kept, Moved, Terms, Trail
from tenfold.client.directory.names import fold
from tenfold.client.directory.overdraft import making
from tenfold.client.directory.pointers import hand_over, lasting_cap, may_have_strays, with_strays
from tenfold.client.directory.register import doubt_name, has_other_names
from tenfold.client.directory.removing import PASSES, Removal
from tenfold.client.directory.rows import Arrival, Rows, removal_time_us
from tenfold.client.directory.session import new_token
from tenfold.client.directory.table import Table
from tenfold.client.directory.trashed import closing
from tenfold.client.directory.upkeep import Upkeep, drop_unmade
from tenfold.client.local.source import Data, Progress
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import (
    ConflictError,
    NotFoundError,
    OutcomeUnknownError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES


def _unused(entry: Entry) -> bool:
    return False


class Upload(NamedTuple):
    name: str
    opened: Callable[[], AbstractAsyncContextManager[Data]]
    mode: int | None = None
    mtime_ns: int | None = None
    digest: bytes = b""
    progress: Progress | None = None
    keep_cap: bool = False
    """The caps of a file that it replaces go on to show it."""


class _FoundDirectory(Exception):
    def __init__(self, entry: Entry) -> None:
        self.entry = entry


class _Made(Exception):
    pass


class _DisksLost(Exception):
    pass


class Directory(Upkeep):
    # ---- Adding ----

    def new_entry(self, name: str, kind: Kind = Kind.FILE, mode: int | None = None) -> Entry:
        """One with a fresh key. Nothing is sent."""
        cap = WriteCap(self.session.peers.host.random.randbytes(KEY_BYTES), directory=kind is Kind.DIRECTORY)
        return Entry.for_cap(name, cap, mode, owned=True)

    async def add(self, entry: Entry, *, replace: bool = False, wait: bool = False) -> None:
        freeing: list[Chore] = []
        await self.edit(partial(_put, entry, replace=replace), freeing=freeing)
        await _ended(freeing, wait)

    async def add_empty(self, name: str, kind: Kind = Kind.FILE, mode: int | None = None) -> Entry:
        """The name comes first, in one save. A file is made by `fill`, or else soon, empty. A directory is made now."""
        entry = self.new_entry(name, kind, mode)
        named = None if kind is Kind.DIRECTORY else await self._add_new(entry)
        return named or await self.make(entry)

    async def make(self, entry: Entry, *, overdraw: bool = False) -> Entry:
        """Adds an entry that has a fresh key, and makes its file, empty.

        Others see the name at once, and may make the file and use it. So a failure takes back only a file that nobody
        has made, and otherwise is none.

        Where disks have been lost, a file that was never made passes for one of theirs. So there the name comes last.
        """

        async def fill() -> None:
            with preparing():
                await (making(partial(self.fill, entry, b"")) if overdraw else self.fill(entry))

        async def name_it(rows: Rows) -> None:
            await _put(await rows.receive(arrival), rows, replace=False)

        async def unless_made(draft: Draft) -> None:
            if draft.snapshot:
                raise _Made

        def giving_up(now: Entry | None) -> Entry | None:
            return now.but(until_s=1) if now and now.cap == entry.cap and now.state is State.NEW else now

        if not await self._add_new(entry):
            async with self.expecting(entry, replace=False) as arrival:
                self._chores.new_keys.add(entry.write_cap)
                await fill()
                await self.edit(name_it)
            return entry
        try:
            await fill()
        except NotFoundError:
            pass  # Someone has removed it already.
        except TenfoldError:
            with suppress(_Made):
                with finishing(f"{entry.name!r} could not be made yet, but may have its name"):
                    await self.edit(lambda rows: rows.swap(entry.name, giving_up))
                    await self.session.file(entry.write_cap).delete(missing_ok=True, itself=True, before=unless_made)
                    await self.edit(partial(drop_unmade, entry))
                raise
        return entry

    async def create(
        self,
        name: str,
        data: Data = b"",
        *,
        mode: int | None = None,
        mtime_ns: int | None = None,
        replace: bool = False,
        progress: Progress | None = None,
        digest: bytes = b"",
        wait: bool = False,
    ) -> Entry:
        """A new file, which appears under the name once it is whole."""
        if data == b"" and mtime_ns is None and not replace:
            return await self.make(self.new_entry(name, Kind.FILE, mode))
        upload = Upload(name, lambda: nullcontext(data), mode, mtime_ns, digest, progress)
        return await self.create_one(upload, replace=replace, wait=wait)

    async def create_one(self, upload: Upload, *, replace: bool, wait: bool = False) -> Entry:
        (outcome,) = await self.create_each([upload], replace=replace, wait=wait)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def create_each(self, uploads: list[Upload], *, replace: bool, wait: bool = False) -> list[Entry | Exception]:
        """Several new files, side by side, which share the directory's two saves. Returns what became of each."""

        async def send(pair: tuple[Upload, Arrival]) -> Entry | Exception:
            upload, (entry, row, file) = pair
            try:
                with preparing():
                    async with upload.opened() as data:
                        await file.create(data, upload.progress, new_key=True)
            except (TenfoldError, OSError) as error:
                self.give_up(row)
                return error
            return entry if upload.mtime_ns is None else entry.timed(upload.mtime_ns, file.last_seen, upload.digest)

        async def name_them(rows: Rows) -> None:
            named.clear()
            for upload, arrival, outcome in zip(uploads, arrivals, outcomes, strict=True):
                if isinstance(outcome, Entry):
                    await rows.receive(arrival)
                    named.append(await _put(outcome, rows, replace=replace, keep_cap=upload.keep_cap))

        freeing: list[Chore] = []
        named: list[Entry] = []
        entries = [self.new_entry(upload.name, Kind.FILE, upload.mode) for upload in uploads]
        for upload in uploads:
            check_time(upload.mtime_ns or 0)
        async with self.expecting_each(entries, replace=replace) as arrivals:
            outcomes = await each(zip(uploads, arrivals, strict=True), send, len(uploads))
            if any(isinstance(outcome, Entry) for outcome in outcomes):
                await self.edit(name_them, freeing=freeing)
        for entry in named:
            await moving.await_pointers(self, entry)
        await _ended(freeing, wait)
        return outcomes

    async def symlink(
        self, name: str, target: str, *, mtime_ns: int | None = None, replace: bool = False, wait: bool = False
    ) -> Entry:
        mtime_ns = self._now_ns() if mtime_ns is None else mtime_ns
        entry = Entry(name, Kind.SYMLINK, DEFAULT_MODES[Kind.SYMLINK], target=target, mtime_ns=mtime_ns)
        entry = entry.but(token=new_token(self.session))
        await self.add(entry, replace=replace, wait=wait)
        return entry

    async def link(self, name: str, source: "Directory", source_name: str) -> Entry:
        """A further name for a file or directory, which then lasts until it has lost them all.

        That takes the write cap of the source's directory. Without it the new entry is only a link, and so it is for
        a directory that is given a name under itself: counting that name would keep it for ever.
        """
        self.cap.write_cap()
        entry = await source.get(source_name)
        if entry is None:
            raise NoSuchEntryError(f"{source_name!r} does not exist")
        cap = entry.cap if entry.counted else None
        if isinstance(cap, WriteCap) and not await nesting.lies_in(self.session, [self._as_entry()], entry):
            with suppress(IntoItselfError):  # Someone may have moved this directory there meanwhile.
                return await moving.link(source, source_name, self, name)
        cap = await lasting_cap(self.session, entry) or entry.cap
        entry = entry.without_caps().but(name=name, cap=cap, owned=False, mover=0, register=0)
        entry = entry.but(token=0 if cap else new_token(self.session), given=False, borrowed_key=b"", digest=b"")
        entry = entry.but(state=State.NAMED, until_s=0) if entry.state is State.CLOSING else entry
        await self.add(entry)
        return entry

    # ---- Changing ----

    async def set_attributes(
        self,
        name: str,
        *,
        mode: int | None = None,
        mtime_ns: int | None = None,
        stat: Stat | None = None,
        digest: bytes = b"",
        same_as: Entry | None = None,
        before: Entry | None = None,
    ) -> Entry:
        """A modification time holds for one version of the file: that of `stat`, or else the current one.

        `before` is the entry from before the save that gave `stat`. A later save then keeps the time that it was given.
        """
        if mtime_ns is not None and not stat and (same_as := same_as or await self.get(name)) and same_as.cap:
            stat = await self.session.file(same_as.cap).stat()

        async def change(rows: Rows) -> Entry:
            entry = await rows.found(name, same_as)
            is_later = False
            if before and stat and entry.cap and entry != before:
                is_later = (await self.session.file(entry.cap).stat()).last_change != stat.last_change
            entry = entry.but(mode=entry.mode if mode is None else mode & MODE_BITS, ctime_ns=self._now_ns())
            if mtime_ns is not None and not is_later:
                entry = entry.timed(mtime_ns, stat, digest)
            await rows.set(entry.name, entry)
            return entry

        return await self.edit(change)

    async def rename(
        self,
        name: str,
        target: "Directory",
        new_name: str,
        *,
        replace: bool = True,
        keep_cap: bool = True,
        if_version: str = "",
        kept: Kept | None = None,
        in_use: InUse = _unused,
        trail: Trail | None = None,
        program: Hashable = None,
        wait: bool = False,
    ) -> Entry | None:
        """As POSIX `rename`. Returns the entry that lost the new name, whose caps then lead to the moved file.

        A session that serves several programs says which one this is for. See `asides.py`.
        `trail` reads the entries from a root down to `target`. A directory's move keeps that path whole.
        """
        target.cap.write_cap()
        freeing: list[Chore] = []

        terms = Terms(replace, keep_cap, in_use, if_version, kept)

        async def move() -> Moved:
            if target.cap != self.cap:
                return await moving.Move(self, name, target, new_name).run(terms, trail, freeing)
            moved = await self.edit(lambda rows: moving.move_within(rows, name, new_name, terms), freeing=freeing)
            if moved.entry.kind is Kind.FILE:
                seen = await self._last_seen(moved.entry)
                self._chores.asides.note_move((program, moved.entry.cap, self.cap), name, self._now_ns() // 1000, seen)
            await moving.await_pointers(self, moved.entry)
            return moved

        try:
            _, displaced = await move()
        except moving.SameFile:
            return None
        except EntryExistsError:
            # One directory may take the place of another that is empty.
            displaced = await target.get(new_name) if replace else None
            if not (displaced and displaced.kind is Kind.DIRECTORY):
                raise
            moved = await self.get(name)
            if not moved:
                raise NoSuchEntryError(f"{name!r} does not exist") from None
            if moved.names_same(displaced) and not moved.counted:
                raise IntoItselfError(name) from None  # A link must not take the place of what it leads to.
            if target.cap != self.cap and await nesting.lies_in(self.session, [target._as_entry()], moved):
                raise IntoItselfError(name) from None
            await target.remove(new_name, seen=displaced, final=await self._has_nothing_to_restore(displaced))
            with finishing(f"the empty directory {new_name!r} is removed, but {name!r} may not have taken its place"):
                await move()
        self._release(displaced, in_use)
        await _ended(freeing, wait)
        return displaced

    # ---- Removing ----

    async def remove(
        self,
        name: str,
        *,
        recursive: bool = False,
        final: bool = False,
        seen: Entry | None = None,
        in_use: InUse = _unused,
        program: Hashable = None,
        wait: bool = False,
    ) -> Entry:
        """Removes the name, if it still leads to what was `seen`. A directory with another name is never entered.

        It goes to the trash, unless the removal is `final` or it has lived only moments.
        If the `program` has just moved the file aside, its caps go to the file that has been given its former name.
        """

        async def unlink(rows: Rows, *, any_kind: bool) -> tuple[Entry, Entry | None]:
            entry = await rows.found(name, seen)
            if entry.kind is Kind.DIRECTORY and not any_kind:
                raise _FoundDirectory(entry)
            if entry.state is State.CLOSING and entry.counted and entry.cap != self.cap and not final:
                await moving.stop_closing(self.session, entry)
            await rows.set(entry.name, None)
            rest: Entry | None = entry
            aside = self._chores.asides.get((program, entry.cap, self.cap))
            heir, ends = await self._heir_of(rows, aside) if aside and not final else None, final
            if aside and heir:
                known = self.session.file(entry.cap).own_through(aside.seen) if entry.cap and aside.seen else 1
                heir, entry, rest, ends = await hand_over(rows, entry, heir, copied=known)
                await rows.set(heir.name, heir := heir.but(mover=0) if heir.turning else heir)
            if rest and not ends and await self._is_worth_keeping(entry):
                await rows.trash(entry if rest is entry else entry.without_caps())
            elif rest:
                hold = entry.kind is Kind.FILE and in_use(rest)
                if not ends and rest.sole_name and (last := self.session.file(rest.write_cap).last_seen):
                    rest = rest.but(replaced_at=(last.sequence,))  # Other devices can go on saving to it.
                await doubt_name(self.session, rest)
                await rows.discard(rest, hold=hold)
            return entry, heir

        self.cap.write_cap()
        freeing: list[Chore] = []
        whole = recursive and not final
        try:
            if seen and seen.kind is Kind.DIRECTORY and not whole:
                raise _FoundDirectory(seen)
            if recursive and (tree := seen or await self.get(name)):
                await doubt_names_under(self.session, tree)
            removed, heir = await self.edit(partial(unlink, any_kind=whole), freeing=freeing)
            if heir:
                await moving.await_pointers(self, heir)
        except _FoundDirectory as found:
            seen = removed = found.entry
            if not await self._remove_directory(seen, recursive=recursive, final=final):
                await self.edit(partial(unlink, any_kind=True), freeing=freeing)
        self._release(removed, in_use)
        with finishing(f"{name!r} is removed, and its space will be freed later"):
            for error in filter(None, await _ended(freeing, wait)):
                if final or not isinstance(error, RefusedError):  # Without room for a trash, the row stays held.
                    raise error
        return removed

    async def give_cap(self, entry: Entry) -> Cap:
        """The cap to hand out for one of these entries. It will show whatever is saved under that name."""
        assert entry.cap
        self._chores.asides.forget(entry.cap)
        if isinstance(self.cap, WriteCap) and (entry.turning or may_have_strays(entry)):
            with suppress(TenfoldError):  # The file's own cap works too.
                entry = await self._with_its_pointers(entry)
        if cap := await lasting_cap(self.session, entry):
            return cap

        def given(now: Entry | None) -> Entry | None:
            return now.but(given=True) if now and now.cap == entry.cap else now

        if entry.counted and isinstance(self.cap, WriteCap):
            await self.mend(entry)
            if not entry.given:
                with suppress(TenfoldError):  # The mark matters only to later moves.
                    await self.edit(lambda rows: rows.swap(entry.name, given))
        assert entry.cap
        return entry.cap

    async def _with_its_pointers(self, seen: Entry) -> Entry:
        """Finishes what a rename that died has left undone of them."""

        async def take(rows: Rows) -> Entry:
            entry = await with_strays(self.session, await rows.found(seen.name, seen))
            await rows.set(entry.name, entry)
            return entry

        if may_have_strays(seen):
            await self.session.trash.settle_names(seen)
            if await with_strays(self.session, seen) != seen:
                seen = await self.edit(take)
        if seen.turning:
            await self._take_over_pointing(seen)
        return seen

    async def has_other_names(self, entry: Entry) -> bool:
        """Whether the entry's file would outlive it. Nothing may be removed from such a directory through this name."""
        return await has_other_names(self.session, entry)

    async def _last_seen(self, entry: Entry) -> Stat | None:
        with suppress(TenfoldError):
            if entry.counted:
                return (file := self.session.file(entry.write_cap)).last_seen or await file.stat()
        return None

    async def _heir_of(self, rows: Rows, aside: Aside) -> Entry | None:
        """The file that has taken the moved one's place, if its removal ends a save. See `asides.py`."""
        now_us, heir = self._now_ns() // 1000, await rows.get(aside.name) if aside.heir else None
        if aside.heir and heir and heir.cap == aside.heir:
            with suppress(NotFoundError):
                if aside.is_within_a_save(now_us, 0):
                    return heir
                if aside.is_within_a_save(now_us, (await self.session.file(aside.heir).stat()).size):
                    return heir
        return None

    async def _is_worth_keeping(self, entry: Entry) -> bool:
        """A directory may hold older things, however young it is."""
        is_young = entry.kind is not Kind.DIRECTORY and self._chores.births.is_recent(entry, self._now_ns() // 1000)
        if not entry.counted or (entry.state is State.NAMED and not is_young):
            return not is_young
        file = self.session.file(entry.write_cap)
        try:
            stat = await file.stat()
        except UnavailableError as error:
            return not isinstance(error, NotFoundError)
        return not (is_young and file.is_all_own(stat))

    async def _has_nothing_to_restore(self, directory: Entry) -> bool:
        """Whether it is empty, and nothing is in its trash or on the way there."""
        with suppress(NotFoundError):
            if directory.counted:
                _, entries, hidden = await Table(self.session, directory.write_cap).listing()
                return not (entries or hidden or await has_trash(self.session, directory.write_cap))
        return True

    async def _remove_directory(self, entry: Entry, *, recursive: bool, final: bool) -> bool:
        """Does what has to come before the entry is discarded. Returns True if that has taken its name already."""
        assert entry.cap
        label, above = f"the directory {entry.name!r}", frozenset([self.cap])
        with suppress(NotFoundError):
            if entry.cap == self.cap or await self.has_other_names(entry):
                if not recursive and await Directory(self.session, entry.cap).entries():
                    raise NotEmptyError(f"{label} is not empty")
                return False
            await self._take_holds(entry.cap)
            await self._chores.finished(entry.cap)
            if recursive:
                return False
            for _ in range(PASSES):
                try:
                    with preparing():
                        version = await Removal(self.session).empty(
                            entry.cap, label, above, recursive=False, final=final
                        )
                except RefusedError as refusal:
                    if final or not refusal.short_bytes:
                        raise
                    return False  # There is no room for its trash, so it is kept whole, with the rows that it holds.
                if final:
                    with preparing():
                        await Removal(self.session).empty_trash(entry.write_cap, above)
                if await self._close(entry, version, final=final):
                    return True
                if await self.has_other_names(entry):
                    raise ConflictError(f"{entry.name!r} was moved or linked by someone else meanwhile")
            raise NotEmptyError(f"{label} is not empty")
        return False

    async def _close(self, entry: Entry, version: str, *, final: bool) -> bool:
        """Deletes an empty directory, which takes its name too. Returns False if it was changed or named meanwhile."""

        now_us = max(0, self._now_ns() // 1000)
        if not final and self._chores.births.is_recent(entry, now_us):
            with preparing():
                final = not await has_trash(self.session, entry.write_cap)
        now_us = now_us if final else await removal_time_us(self.session, self.cap)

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
            entry = await self.edit(mark)
        closed = closing(entry, now_us, final=final)
        try:
            # A move counts its name and then looks for the mark, so one of the two sees the other.
            if entry.register and await self.has_other_names(entry):
                raise ConflictError
            await self.session.file(entry.write_cap).delete(if_version=version)
        except TenfoldError as error:
            if not isinstance(error, OutcomeUnknownError | NotFoundError):
                self.later(entry.name, lambda old: entry if old == closed else old)
            if isinstance(error, ConflictError):
                return False
            raise
        self._chores.start(self.cap, entry.name, partial(self.edit, finish))
        self._chores.start(self.cap, entry.name, partial(Removal(self.session).delete_companions, entry.write_cap))
        return True

    async def _take_holds(self, child: Cap) -> None:
        """Files that are still in use here must outlive the directory in which they had their names."""
        below = Directory(self.session, child)
        for hold in list(self._chores.holds.values()):
            if hold.directory == child and hold.row.state is State.HELD:
                with preparing():
                    await self.edit(partial(Rows.hide, entry=hold.row, state=State.HELD))
                    await below.edit(partial(Rows.set, name=hold.row.name, entry=None))
                below.let_go(hold.row)

    # ---- Internals ----

    async def _add_new(self, entry: Entry) -> Entry | None:
        """Names a file that is not made yet, unless disks have been lost."""

        async def put(rows: Rows) -> None:
            if self._knows_of_loss(entry):  # A device that was away hears of it only as it reads the directory.
                raise _DisksLost
            await _put(entry, rows, replace=False)

        entry = entry.but(state=State.NEW)
        if self._knows_of_loss(entry):
            return None
        try:
            await self.edit(put)
        except _DisksLost:
            return None
        self._chores.new_keys.add(entry.write_cap)
        return entry

    def _knows_of_loss(self, entry: Entry) -> bool:
        """Other groups count too: the file's may have lost the same disks, and not have been heard from since."""
        groups = self.session.peers.groups
        return any(view.era for view in (groups.view(entry.write_cap.index), *groups.views().values()))

    def _release(self, entry: Entry | None, in_use: InUse) -> None:
        """The file may have been closed while its name was being removed."""
        if entry and entry.cap and in_use is not _unused:
            self._chores.release(entry.cap, in_use)

    def _as_entry(self) -> Entry:
        return Entry.for_cap("", self.cap)

    def _now_ns(self) -> int:
        return self.session.peers.host.wall_us() * 1000


async def _put(entry: Entry, rows: Rows, *, replace: bool, keep_cap: bool = False) -> Entry:
    """Gives a new entry its name, and discards what had it. Returns the entry as it is then."""
    (entry, displaced), rest = await moving.take_name(rows, entry, Terms(replace, keep_cap, _unused))
    if rest:
        await rows.discard(rest)
    if not displaced:
        rows.session.chores.births.note(entry, rows.session.peers.host.wall_us())
    return entry


async def _ended(chores: list[Chore], wait: bool) -> list[TenfoldError | None]:
    return [await asyncio.shield(chore) for chore in chores if wait]
