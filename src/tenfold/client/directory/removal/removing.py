"""Freeing files and trees that have lost their names. Every step can be repeated, by any session.

A file is deleted only while a discarded row says so, and the row goes only after that. So at no moment is there a
file that nothing leads to, or a name that leads to a file that was freed.

A tree goes from the top down. A directory is emptied only once it has lost its last name, so it cannot be moved or
linked meanwhile. It has the only keys of what is under it, so it is never deleted unread. While it may be on missing
disks it is unavailable, and the rows that lead to it stay.

A discarded row with a fingerprint is freed only by `trash/unchanged.py`, until an edit has taken that off.
"""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial

from tenfold.base.waiting import together
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State
from tenfold.client.directory.errors import NotEmptyError
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.legacy.finding_rings import leaves_a_ring
from tenfold.client.directory.legacy.strays import keep_strays, strays_cap, strays_of
from tenfold.client.directory.links.link_copies import Ending, LinkCopies, NoRoomError
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal import notices
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, is_closed, is_superseded, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.missing_trash import check_never_made
from tenfold.client.directory.trash.trashed import Label, is_bound_for_trash, trash_cap
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, ConflictError, DeletedError, NotFoundError, UnvouchedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.sections import Tag

BATCH_ENTRIES = 256
PASSES = 4
"""How often a directory is emptied while someone keeps adding to it."""

Before = Callable[[Draft], Awaitable[None]] | None
"""What is done with the last version of a file, in the save that deletes it."""
Rescuer = Callable[[Entry], Before]


class _Closed(Exception):
    """An unsharing has just moved the file's content to its copy."""


def lease_cap(cap: WriteCap) -> WriteCap:
    """The file in which mounts record who has this one locked. It goes when this one does."""
    return WriteCap(tagged_hash("lease", cap.body))


class Removal:
    """One removal, of a file or of a whole tree."""

    def __init__(self, session: Session) -> None:
        self.begun = False
        """Some name may be gone."""
        self._session = session
        self._freed: set[Entry] = set()
        self._trashes: set[Cap] = set()
        """Those that exist, or that someone may be making."""
        self._keeping_past: set[Cap] = set()

    async def free(self, row: Entry, above: frozenset[Cap] = frozenset(), rescuer: Rescuer = lambda _: None) -> None:
        """Deletes the pointers of a discarded row, and its file unless that has another name."""
        cap, before = row.write_cap, rescuer(row)
        if row in self._freed or cap in above:
            return
        register = Register(self._session, row) if row.register else None
        if row.keeps_past and not row.next_cap:
            self._keeping_past.update(row.caps)
        if not await keep_strays(self._session, row):
            for old in row.pointers:
                await self.delete_file(old.write_cap(), missing_ok=True)
        if is_closed := await is_superseded(self._session, row):
            await self._free_copy(row, above, rescuer)
        if register and Label.split(row.name.partition(HIDDEN)[2]):  # It may be uncounted, though it was never filed.
            await self._delete(register.copy_cap(row.token), missing_ok=True)
        if not register or await register.remove() or await leaves_a_ring(self._session, row):
            await LinkCopies(self._session, row, Ending.DELETED).make()
            if cap.directory:
                await self._free_directory(row, above, rescuer)
            elif before and row.next_cap and not is_closed:  # Until it is deleted, an unsharing may yet close it.
                try:
                    await self._delete(cap, missing_ok=True, before=partial(_unless_closed, before))
                except _Closed:
                    await self._free_copy(row, above, rescuer)
            if row.next_cap:  # It has no entries of its own, only copies of those that are about to be freed.
                await self._delete(row.next_cap, missing_ok=True)
                await self.delete_if_made(lease_cap(row.next_cap.write_cap()))
            if row.next_cap and register:
                await self._delete(Register(self._session, row.superseded()).file.cap, missing_ok=True)
            if not cap.directory:
                await self.delete_file(cap, missing_ok=True, before=before, replaced=True)
                if Label.split(row.name) and cap not in self._keeping_past:  # It may have given way into history.
                    await self._session.file(cap).forget_if_deleted()
            if register:
                await LinkCopies(self._session, row, Ending.DELETED).record()
                await self._delete(register.file.cap, missing_ok=True)
        self._freed.add(row)

    async def delete_file(
        self, cap: WriteCap, *, missing_ok: bool, before: Before = None, replaced: bool = False
    ) -> None:
        self._session.chores.new_keys.discard(cap)
        async with self._session.chores.freeing:
            delete = partial(self._delete, cap, missing_ok=missing_ok, before=before, replaced=replaced)
            jobs = delete, partial(self.delete_if_made, lease_cap(cap)), partial(self._delete_strays, cap)
            await together((job() for job in jobs), len(jobs))

    async def delete_if_made(self, cap: WriteCap) -> None:
        with suppress(BygoneError):  # A lease or a change log is not revived.
            if await presence(self._session.file(cap)) in (Presence.ABSENT, Presence.UNKNOWN):
                return
        await self._delete(cap, missing_ok=True)

    async def delete_directory(self, cap: Cap, name: str, above: frozenset[Cap], *, recursive: bool) -> None:
        """Only a version that was seen empty is deleted, so an entry that another device adds is seen or refused."""

        async def empty() -> str:
            version = await self.empty(cap, name, above, recursive=recursive, is_ending=True)
            await self.empty_trash(cap.write_cap(), above)
            return version

        for _ in range(PASSES):
            with suppress(ConflictError):
                try:
                    version = await empty()
                except NoRoomError:
                    await self._end_removed_links(cap.write_cap())
                    version = await empty()
                await self._session.file(cap).delete(if_version=version)
                if trash_cap(cap.write_cap()) in self._trashes:
                    return await self.delete_companions(cap.write_cap())
                return await self.delete_if_made(change_log_cap(cap.write_cap()))
        raise NotEmptyError(f"{name} is not empty")

    async def empty_trash(self, directory: WriteCap, above: frozenset[Cap]) -> None:
        async with unless_never_made(self._session, directory):
            await self.empty(trash_cap(directory), "the trash", above | {directory}, recursive=True)
            self._trashes.add(trash_cap(directory))

    async def delete_companions(self, directory: WriteCap) -> None:
        """Of a deleted directory. A trash that still holds something has an entry in another, or will expire."""
        await together([self.delete_if_made(change_log_cap(directory)), self.delete_if_empty(trash_cap(directory))], 2)

    async def delete_if_empty(self, trash: WriteCap) -> None:
        with suppress(NotFoundError, ConflictError):
            version, entries, hidden = await Table(self._session, trash).without_moves()
            if not entries and all(row == for_good(row) for row in hidden):
                await self._free_each(hidden, frozenset([trash]))
                await self._session.file(trash).delete(if_version=version)

    async def empty(
        self,
        cap: Cap,
        name: str,
        above: frozenset[Cap],
        *,
        recursive: bool,
        final: bool = True,
        is_ending: bool = False,
    ) -> str:
        """Frees all that a directory holds. Returns a version of it with nothing left to free.

        Unless it is `final`, what is on its way to the trash stays. If the directory `is_ending`, its readers are told.
        """
        table, above = Table(self._session, cap), above | {cap}
        for _ in range(PASSES):
            async with self._session.chores.freeing:
                version, entries, hidden = await table.without_moves()
            if any(Label.split(row.name.partition(HIDDEN)[2]) for row in hidden):
                self._trashes.add(trash_cap(cap.write_cap()))
            if not recursive:
                if any(row.state is State.DISCARDED and row.trash.fingerprint for row in hidden):
                    # It may get its name back.
                    raise NotEmptyError(f"{name} is not empty")
                for entry in entries:
                    if not await is_closed(self._session, entry):
                        raise NotEmptyError(f"{name} is not empty")
                # Its trash outlives it, and so does that of a directory in it whose removal is not quite finished.
                if any(entry.until_s for entry in entries):
                    await table.edit(partial(settle, entries))
                    continue
            if not final:
                hidden = [row for row in hidden if not is_bound_for_trash(row)]
            if not entries and all(row == for_good(row) for row in hidden):
                await self._free_each(hidden, above)
                return version
            rows = [*entries, *hidden]
            freed: list[Entry] = []
            for start in range(0, len(rows), BATCH_ENTRIES):
                self.begun |= recursive
                discard = partial(_discard, rows[start : start + BATCH_ENTRIES], freed)
                freed, _, _ = await table.edit(discard, check=notices.add if recursive and is_ending else None)
                await self._free_each(freed, above)
        raise NotEmptyError(f"{name} is not empty")

    async def _free_directory(self, row: Entry, above: frozenset[Cap], rescuer: Rescuer) -> None:
        cap = row.write_cap
        for _ in range(PASSES):
            with suppress(ConflictError):
                try:
                    return await self._delete_tree(cap, above)
                except NotFoundError as error:
                    if isinstance(error, UnvouchedError) and not row.never_named:
                        raise BygoneError("a removed directory", "'tenfold revive -r'") from None
                    before = None if isinstance(error, DeletedError) else _unless_made
                if await is_superseded(self._session, row):  # An unsharing has closed it meanwhile.
                    await self._free_copy(row, above, rescuer)
                await self._delete(cap, missing_ok=True, before=before)
                return await self.delete_companions(cap)
        raise NotEmptyError("a directory is not empty")

    async def _delete_tree(self, cap: WriteCap, above: frozenset[Cap]) -> None:
        await self.delete_directory(cap, "a directory", above, recursive=True)

    async def _end_removed_links(self, directory: WriteCap) -> None:
        """Those in a tree that is being deleted need no copies, though their files may be met first."""

        async def visit(cap: WriteCap) -> list[WriteCap]:
            with suppress(NotFoundError):
                _, entries, hidden = await Table(self._session, cap).listing()
                copies = [Register(self._session, row).copy_cap(row.token) for row in hidden if row.register]
                copies += [copy.write_cap for entry in entries if (copy := entry.link_copy)]
                await each(copies, partial(self._delete, missing_ok=True))
                return [row.write_cap for row in entries + hidden if row.sole_name and row.kind is Kind.DIRECTORY]
            return []

        level, seen = [directory], set[WriteCap]()
        while level := [one for cap in level for one in (cap, trash_cap(cap)) if one not in seen]:
            seen.update(level)
            level = [cap for below in await each(level, visit) for cap in below]

    async def _free_copy(self, row: Entry, above: frozenset[Cap], rescuer: Rescuer) -> None:
        await self.free(legacy_marks.row_of_copy(row), above, rescuer)

    async def _delete_strays(self, cap: WriteCap) -> None:
        with suppress(NotFoundError):
            for stray in await strays_of(self._session, cap):
                await self._delete(stray, missing_ok=True)
                await self.delete_if_made(lease_cap(stray))
                await self._delete_strays(stray)
            await self._delete(strays_cap(cap), missing_ok=True)

    async def _free_each(self, rows: list[Entry], above: frozenset[Cap]) -> None:
        await each(rows, partial(self.free, above=above), 64)

    async def _delete(self, cap: Cap, *, missing_ok: bool, before: Before = None, replaced: bool = False) -> None:
        """With `missing_ok`, a file that is still on its way is kept from arriving, and no pointer is followed."""
        with suppress(*[NotFoundError] * missing_ok):
            await self._session.file(cap).delete(
                missing_ok=missing_ok,
                itself=missing_ok,
                before=before,
                replaced=replaced,
                keep_history=cap in self._keeping_past,
            )
        self._session.chores.progress += 1


async def _unless_closed(before: Callable[[Draft], Awaitable[None]], draft: Draft) -> None:
    if draft.snapshot and draft.snapshot.header.section(Tag.SUCCESSOR):
        raise _Closed
    await before(draft)


async def _unless_made(draft: Draft) -> None:
    if draft.snapshot:
        raise ConflictError


@asynccontextmanager
async def unless_never_made(session: Session, directory: WriteCap) -> AsyncIterator[None]:
    """For a block that reads the directory's trash, if there is one."""
    try:
        yield
    except NotFoundError as error:
        if isinstance(error, UnvouchedError):
            await check_never_made(session, directory)


async def settle(closed: list[Entry], rows: Rows) -> None:
    """Drops the entries of directories that are deleted."""
    for entry in closed:
        await rows.get(entry.name)


async def _discard(seen: list[Entry], freed: list[Entry], rows: Rows) -> list[Entry]:
    """Discards the rows that still hold what was seen, and drops those that have been freed."""
    discarded = []
    for old in freed:
        await rows.set(old.name, None)
    for old in seen:
        row = await (rows.row(old.name) if old.hidden else rows.get(old.name))
        if row and row.names_same(old):
            discarded.append(await (rows.swap(row.name, _for_good) if row.hidden else rows.remove(row)))
    return [row for row in discarded if row]


def given_up(row: Entry | None) -> Entry | None:
    return row if row and row.state is State.DISCARDED else _for_good(row)


def for_good(row: Entry) -> Entry:
    """A hidden row as it is once its file is to be freed, whatever has been saved to it."""
    never_named = row.never_named or (row.state is State.EXPECTED and row.kind is Kind.DIRECTORY and not row.register)
    return row.but(state=State.DISCARDED, never_named=never_named).noting(fingerprint=0)


def _for_good(row: Entry | None) -> Entry | None:
    return row and for_good(row)
