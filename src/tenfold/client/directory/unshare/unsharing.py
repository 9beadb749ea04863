"""Taking caps back: a file or directory moves to a fresh key, and its names go with it.

1. Each of its names records the fresh key, as `next_cap`. They still lead to the old file.
2. The content is copied.
3. The old file is closed by one save, on the very version that was copied. From then on its caps say "deleted", and
   whoever reads one of the names goes on to the copy. So no write is lost, wherever this is cut off.
4. The names are rewritten, and the old file and its pointers are deleted.

Until step 3 it can be called off, as it is when the copy has no room. That saves the old file, so whoever would close
it must first save the copy again, and then deletes the copy unless someone has.

A tree goes from the top down, so that no fresh key is ever put where an old cap could read it. A `next_cap` that is
found inside it is not fresh for that reason, so that copy is finished and then moved again.
Nor is one that named people may have been given. For them, see `Heirs`, the old files keep their history.
A directory's trash becomes an entry in the trash of its copy, and then moves like any directory inside the tree.
Its hidden rows are freed at once: their files have old caps, and whoever held them can no longer reach the directory.
Each directory is visited once. Its copy is sealed until the end, so no file can slip into it: see `sealing.py`.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from itertools import chain
from typing import NamedTuple, Protocol, get_args

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.adding.successors import take_place_of
from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State
from tenfold.client.directory.errors import NoSuchEntryError, PathError, finishing, preparing
from tenfold.client.directory.lease import bar_copy
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.links import removed_links, returning
from tenfold.client.directory.links.link_copies import Ending, LinkCopies
from tenfold.client.directory.names import fold
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.removing import Removal, lease_cap
from tenfold.client.directory.renames.origin import copy_departed
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import making
from tenfold.client.directory.stored.asking import Presence, is_superseded, presence
from tenfold.client.directory.stored.btree import BTree, scan
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.filing import file_and_drop, file_rows
from tenfold.client.directory.trash.missing_trash import has_trash
from tenfold.client.directory.trash.trashed import Label, as_removed_link, earlier_row, is_bound_for_trash, trash_cap
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.nesting import way_down
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.directory.unshare import ancestry, outward_links, sealing
from tenfold.client.directory.unshare.outward_links import Choice
from tenfold.client.directory.unshare.relinking import Relinking
from tenfold.client.directory.unshare.sealing import Seal
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft
from tenfold.errors import (
    BadInputError,
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnvouchedError,
)
from tenfold.format import pointer
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.deed import owner_of
from tenfold.format.sections import Tag

log = logging.getLogger(__name__)

_AT_ONCE = 8
_ATTEMPTS = 8


class Name(NamedTuple):
    holder: Directory
    entry: Entry


class OtherNamesError(PathError):
    def __init__(self, names: list[str], *, may_part: bool) -> None:
        super().__init__(
            f"{names[0]!r}{f' and {len(names) - 1} more' * bool(names[1:])} cannot be unshared without the other names"
            " that 'ln' gave; remove those, also from the trash, or unshare a directory that has them all"
            + ", or add '--links copy' to part it from them"
            * may_part
        )
        self.paths = names


class SealLiftedError(ConflictError):
    def __init__(self) -> None:
        super().__init__("a restore, another unsharing or a long pause has let files be moved in the tree")


class _NameChangedError(ConflictError):
    pass


class Heirs(Protocol):
    """The named people who are to keep their shares. See `sharing/giving.py`."""

    async def announce(self, former: Sequence[Cap], new: WriteCap, *, is_given: bool) -> bool:
        """The file with these caps is about to be closed. Returns whether anyone has been given the new one."""


async def own_aliases(aliases: Directory, alias: str, cap: WriteCap, *, is_top: bool) -> list[Name]:
    """The aliases of a directory, which must have no other name. It does not know what is above it.

    So it must be known to lie in no tree, or its member must have said so, now or as they began to unshare it.
    """
    session = aliases.session
    if not cap.directory:
        raise PathError(f"{alias}: is an alias of a file; unshare the path where that lives")
    if owner_of((await session.file(cap).own_header()).deed).key != session.peers.identity.admission.key:
        raise PathError(f"{alias}: is another member's, and only they can unshare it")
    entries = await aliases.entries()
    if not any(entry.cap == cap for entry in entries):
        raise ConflictError(f"someone changed or removed {alias}: meanwhile")
    walk = Walk(session, links=True)
    for other in entries:
        if isinstance(other.cap, WriteCap) and other.cap.directory:
            known = len(walk.items)
            items = (await walk.through([Place.of(other.cap)])).items[known:]
            for top in other.cap, *(item.entry.cap for item in items if not item.entry.counted):
                if top and not isinstance(top, VerifyCap) and await way_down(session, top, cap):
                    raise PathError(f"{alias}: lives under {other.name}:, so unshare it by its path there")
    names = [Name(aliases, entry) for entry in entries if entry.cap == cap]
    if not (is_top or any(entry.next_cap or entry.is_unsharing for _, entry in names)):
        raise PathError(
            f"{alias}: may lie in another directory, which would lose it; unshare it by its path there, or if it has"
            f" only ever had a cap, run 'tenfold unshare --force {alias}:'"
        )
    return names


async def call_off(name: Name) -> None:
    """Unless the entry's file is closed already, it keeps its key, and the copy is freed."""
    holder, entry = name
    assert entry.next_cap
    session, new = holder.session, entry.next_cap.write_cap()

    async def touch(draft: Draft) -> None:
        draft.stand_for_base()

    async def unless_saved(draft: Draft) -> None:
        if draft.snapshot and draft.snapshot.stat.version != seen:
            raise ConflictError(f"{entry.name!r} is being unshared")

    async def forget(rows: Rows) -> None:
        now = await rows.get(entry.name)
        if is_open and now and now.next_cap == new:
            await rows.set(now.name, _called_off(now))
            if now.register:
                await rows.discard(Entry.for_cap(now.name, Register(session, now.superseded()).file.cap, owned=True))

    copy, seen, is_open = session.file(WriteCap(new.body)), "", False
    with preparing():
        with suppress(NotFoundError):
            seen = (await copy.stat()).version
        with suppress(NotFoundError):
            await session.file(entry.write_cap).edit(touch)
            is_open = True
        if is_open:
            await copy.delete(missing_ok=True, itself=True, before=unless_saved)
            await Removal(session).delete_if_made(lease_cap(new))
        await holder.edit(forget)


class Unsharing:
    """Of one file or tree."""

    def __init__(
        self,
        session: Session,
        aliases: Directory | None,
        choice: Choice | None = None,
        heirs: Heirs | None = None,
        *,
        is_stolen: bool = False,
    ) -> None:
        """`choice` says what becomes of links that lead out of the tree. Without one, they are refused."""
        if choice not in (None, *get_args(Choice)):
            raise BadInputError(f"links must be 'keep' or 'copy', not {choice!r}")
        self._session, self._choice, self._heirs = session, choice, heirs
        self._copies_links = choice == "copy"
        self._links = Relinking(session, aliases, is_stolen=is_stolen)
        self._seal = Seal(session.peers.host.random.randbytes(KEY_BYTES))
        self._met: dict[WriteCap, list[Name]] = {}
        """The links in each directory that has its fresh key, and in its trash."""
        self._fresh: set[bytes] = set()
        """The indexes of the fresh keys. No seal stops a link that is made from an alias or a bare cap."""
        self._listed: dict[Cap, WriteCap] = {}
        """Each fresh directory, by its own cap and by its trash's."""
        self._crowded: list[list[Name]] | None = None
        """The files that had no room beside the other copies, if they are to be tried alone."""
        self._first_met: dict[WriteCap, set[Cap]] = {}
        """The caps in each fresh directory, when it was first listed. Any that come later were made under its key."""
        self._looks = Counter[WriteCap]()
        self._refusal: TenfoldError | None = None
        """Why a file keeps its caps, though the others need not."""
        self._refused: removed_links.Refusals = {}
        self._unlinked: removed_links.Refusals = {}
        """The files of which a hard link has been removed since the tree's trashes were read."""

    async def run(self, top: list[Name]) -> None:
        """`top` has the names of one file. Links in the tree, and aliases, go on leading to what they led to."""
        cap = top[0].entry.write_cap
        with preparing():
            walk = await Walk(self._session).through([Place.of(cap)] * cap.directory)
            await self._links.prepare(top[0].entry, walk)
            if not self._choice:
                await outward_links.refuse_any(self._session, cap, walk)
            await _count_removed(self._session, walk)
            if await _count_removed_links(self._session, cap, walk):
                walk = await Walk(self._session).through([Place.of(cap)])
            going = [*(removed_links.item_for(*name) for name in top), *walk.items]
            await removed_links.settle(self._session, going)
            self._refused = await removed_links.refusals(
                self._session, going, Ending.UNSHARED, may_copy=self._copies_links
            )
            if cap.directory and await self._are_all(top):
                await _note_unsharing(top, cap, is_unsharing=True)
        with finishing("only some of the caps are taken back, so repeat the command", lambda: bool(self._links.moved)):
            try:
                async with self._sealed(top[0]) if cap.directory else nullcontext():
                    left = await self._move_tree(top)
                    await self._relink()
            except TenfoldError:
                with suppress(TenfoldError):
                    await self._links.relink(self._met_links)
                raise
            if self._refusal:
                raise self._refusal
            if not any(entry.write_cap.directory for entry in left):  # Its links are changed once it has a fresh key.
                await self._links.forget()
            for entry in left:
                if entry.cap in self._refused:
                    raise self._refused[entry.cap]
            if left:
                raise OtherNamesError([entry.name for entry in left], may_part=bool(self._heirs) and cap.directory)
            if self._met:
                moved = self._links.moved
                await outward_links.see_to(self._session, moved[cap.index], moved.values(), self._choice)
            if cap.directory:
                await _note_unsharing(top, self._links.moved.get(cap.index, cap), is_unsharing=False)

    @asynccontextmanager
    async def _sealed(self, top: Name) -> AsyncIterator[None]:
        """Makes the seal, and lifts it after the block. Raises if it has not held throughout."""
        session, seal = self._session, self._seal
        with preparing():
            row = await top.holder.edit(lambda rows: rows.hide(Entry.for_cap(top.entry.name, seal.cap), State.HELD))
        try:
            await making(lambda sections: session.file(seal.cap).create(b"", None, new_key=False, sections=sections))
            yield
            if not await seal.holds(session):
                raise SealLiftedError
        finally:
            error = await asyncio.shield(top.holder.give_up(row))
        if error:
            raise error

    @property
    def _met_links(self) -> list[Name]:
        return [link for links in self._met.values() for link in links]

    async def _move_tree(self, top: list[Name]) -> list[Entry]:
        """Returns a name of each of the files that also have one outside."""
        if not await self._are_all(top):
            return [top[0].entry]
        left = await self._move_each(await self._move(top, inside=False))
        with suppress(TenfoldError):  # The other name may be only what an older release's dead move has left.
            await self._session.trash.settle_names(*(names[0].entry for names in left))
        left = await self._move_each([name for names in left for name in names])
        if self._heirs and (fresh := self._links.moved.get(top[0].entry.write_cap.index)):
            left = await self._move_relinked(fresh, left)
        if self._heirs and self._copies_links:  # Or whoever is to be removed could keep a file by linking to it.
            await outward_links.split_off(self._session, chain(*left), self._links.moved.values())
            return []
        return [names[0].entry for names in left]

    async def _move_relinked(self, top: WriteCap, left: list[list[Name]]) -> list[list[Name]]:
        """Named people go on making and removing hard links, as git does. So what is left is sought again."""
        before: set[Entry] = set()
        for _ in range(_ATTEMPTS):
            if not (caps := {*self._unlinked, *(names[0].entry.cap for names in left)}):
                break
            walk = await Walk(self._session).through([Place.of(top)])
            if await _count_removed_links(self._session, top, walk, only=caps):
                walk = await Walk(self._session).through([Place.of(top)])
            items = [item for item in walk.items if item.entry.counted and caps & {*item.entry.caps}]
            if any(item.row for item in items) or (items and before == (before := {item.entry for item in items})):
                break
            self._unlinked.clear()
            left = await self._move_each([Name(Directory(self._session, item.holder), item.entry) for item in items])
        self._refusal = self._refusal or next(iter(self._unlinked.values()), None)
        return left

    async def _move_each(self, found: list[Name]) -> list[list[Name]]:
        """With all that is under them. Returns the names of each file that it had to leave."""
        waiting: defaultdict[Cap | None, list[Name]] = defaultdict(list)
        while found:
            for name in found:
                waiting[name.entry.cap].append(name)
            caps = dict.fromkeys(name.entry.cap for name in found)
            ready = [waiting.pop(cap) for cap in caps if await self._are_all(waiting[cap])]
            changed: dict[WriteCap, Exception] = {}
            self._crowded = crowded = list[list[Name]]() if self._heirs and ready[1:] else None
            below = await each(ready, partial(self._move_inside, changed), _AT_ONCE)
            self._crowded = None
            below += [await self._move_inside(changed, names) for names in crowded or ()]
            found = [name for names in below for name in names]
            found += await self._still_old_in(changed, {*waiting, *(name.entry.cap for name in found)})
        return list(waiting.values())

    async def _move_inside(self, changed: dict[WriteCap, Exception], names: list[Name]) -> list[Name]:
        """Named people go on working in the tree. If they change one of these names, its directory is noted."""
        try:
            return await self._move(names, inside=True)
        except _NameChangedError as error:
            if not self._heirs:
                raise
            changed |= {self._listed[holder.cap]: error for holder, _ in names}
            return []

    async def _still_old_in(self, changed: dict[WriteCap, Exception], known: set[Cap | None]) -> list[Name]:
        """The seal has kept what had those names in the same directories, or in their trashes."""
        found: list[Name] = []
        for cap, error in changed.items():
            self._looks[cap] += 1
            if self._looks[cap] > _ATTEMPTS:
                raise error
            with suppress(DeletedError):
                found += [one for one in await self._names_in(cap) if self._first_met[cap] & {*one.entry.caps}]
        old = (name for name in found if not all(cap.index in self._fresh for cap in name.entry.caps))
        return [name for name in old if name.entry.cap not in known]

    async def _are_all(self, names: list[Name]) -> bool:
        entry = names[0].entry
        if entry.cap in self._refused:
            return False
        return not entry.register or {*await Register(self._session, entry).tokens()} <= {*_tokens(names)}

    async def _move(self, names: list[Name], *, inside: bool, former: Sequence[Cap] = ()) -> list[Name]:
        """Returns the counted names in it, if any. `former` are the caps that it has just been moved from."""
        entry = names[0].entry
        if await self._is_dangling(names[0]):
            await each(names, _end_pointers)
            return []
        recorded = next((name.entry.next_cap for name in names if name.entry.next_cap), None)
        new = (recorded or names[0].holder.new_entry("", entry.kind).write_cap).write_cap()
        times: tuple[Stat, Stat] | None = None
        hidden: list[Entry] = []
        is_exposed = bool(recorded and (inside or any(name.entry.keeps_past for name in names)))
        seal = self._seal if new.directory and not is_exposed else None
        if new.directory:  # Another unsharing must not count on a seal that the copy will not have.
            await sealing.lift(self._session, entry.write_cap, but=self._seal)
        try:
            names = [
                Name(holder, await holder.edit(partial(_record, old, new, bool(self._heirs)))) for holder, old in names
            ]
            for holder, old in names:  # A replaced file may have edits that are kept only as it becomes a pointer.
                if legacy_marks.is_half_renamed(old):
                    await legacy_renames.turn(holder, old)
            former = [*former, *_caps(names)]
            await self._links.expect(former, new)
            if self._heirs and await self._heirs.announce(former, new, is_given=any(old.is_given for _, old in names)):
                names = [Name(holder, await holder.edit(partial(_note_given, old))) for holder, old in names]
            copy = _Copy(self._session, names, new, seal, self._copies_links, bool(self._heirs))
            times = await copy.take_over()
            hidden = [row for row in copy.rows if row.hidden]
            if shown := [row for row in copy.rows if row.cap and row.cap.index in self._fresh]:
                self._refusal = ConflictError(f"the link {shown[0].name!r} has shown a new cap to the old ones")
        except (NoSuchEntryError, DeletedError):
            if not await is_superseded(self._session, entry.but(next_cap=new)):
                if await self._has_given_way(names):
                    return []
                if await presence(self._session.file(new)) is Presence.DELETED:
                    await _call_off_each(names)
                    raise _NameChangedError(f"the unsharing of {entry.name!r} was called off, so repeat it") from None
                raise _NameChangedError(f"someone moved, replaced or removed {entry.name!r} meanwhile") from None
            former = [*former, *_caps(names)]
        except RefusedError as refusal:
            if not (refusal.reason or isinstance(refusal, removed_links.RemovedLinkError)):
                raise
            await _call_off_each(names)  # A repeat would fare no better, and the file could never be moved.
            if self._heirs and inside and isinstance(refusal, removed_links.RemovedLinkError):
                self._unlinked[entry.cap] = refusal
            elif self._crowded is None:
                self._refusal = refusal  # Smaller files may fit.
            else:
                self._crowded.append([Name(holder, _called_off(old)) for holder, old in names])
            return []
        if not new.directory:  # Again, now that the old file can get no further lock.
            await bar_copy(self._session, entry.write_cap, new)
        self._links.note_moved(former, new)
        self._fresh.add(new.index)
        freeing: list[Chore] = []
        for holder, old in names:
            await holder.edit(partial(_rewrite, old, times), freeing=freeing)
        for error in filter(None, [await asyncio.shield(chore) for chore in freeing]):
            raise error
        if not entry.counted:
            await self._session.file(entry.write_cap).delete(itself=True, keep_history=bool(self._heirs))
        if new.directory:
            await self._give_up(Directory(self._session, new), hidden)
        elif not inside:
            await each(names, self._give_up_replaced)
        if is_exposed:
            names = [Name(holder, old.but(next_cap=new).superseded()) for holder, old in names]
            return await self._move(names, inside=inside, former=former)
        await self._links.relink_aliases(former)
        if seal and await sealing.seal_of(self._session, new) != seal:
            raise ConflictError(f"someone else is unsharing {entry.name!r} too")
        return await self._names_in(new) if new.directory else []

    async def _give_up(self, holder: Directory, rows: list[Entry]) -> None:
        """Until a replaced file is freed, its caps can make edits, which are then kept in the tree."""
        for error in await each(rows, lambda row: asyncio.shield(holder.give_up(row)), _AT_ONCE):
            self._refusal = self._refusal or error

    async def _give_up_replaced(self, name: Name) -> None:
        """The earlier files of this name, to which its pointers have led."""
        hidden = (await Table(self._session, name.holder.cap).listing()).hidden
        rows = [
            row
            for row in hidden
            if legacy_marks.is_half_renamed(row) and row.name.startswith(fold(name.entry.name) + HIDDEN)
        ]
        await self._give_up(name.holder, [row for row in rows if not is_bound_for_trash(row)])

    async def _names_in(self, cap: WriteCap) -> list[Name]:
        """The counted ones. It looks where a removed name goes in that order, so it meets each at least once."""
        below, trash = Directory(self._session, cap), Directory(self._session, trash_cap(cap))
        self._listed |= {cap: cap, trash.cap: cap}
        await below.table.without_moves()  # No name may arrive once the directory has been listed.
        names = [Name(below, child) for child in await below.entries()]
        hidden = (await Table(self._session, cap).listing()).hidden
        await file_and_drop(self._session, cap, list(filter(is_bound_for_trash, hidden)))
        replaced = [row for row in hidden if legacy_marks.is_half_renamed(row) or row.state is State.DISCARDED]
        await self._give_up(below, [row for row in replaced if not is_bound_for_trash(row)])
        with suppress(NotFoundError):
            names += [Name(trash, child) for child in await trash.entries()]
        self._first_met.setdefault(cap, {*_caps(names)})
        if links := [name for name in names if name.entry.cap and not name.entry.counted]:
            self._met[cap] = links
        return [name for name in names if name.entry.cap and name.entry.counted]

    async def _relink(self) -> None:
        """A link may have been renamed since it was met, or have gone to the trash."""

        async def meet_again(cap: WriteCap) -> None:
            del self._met[cap]
            with suppress(NotFoundError):
                await self._names_in(cap)

        for _ in range(_ATTEMPTS):
            if await self._links.relink(self._met_links):
                return
            await each(list(self._met), meet_again)
        raise ConflictError("someone keeps changing the links in the tree")

    async def _has_given_way(self, names: list[Name]) -> bool:
        """As trash may, to the copies of other files. One that was only restored meanwhile still has its caps."""
        await self._session.chores.finished(names[0].holder.cap)
        for cap in _caps(names):
            with suppress(DeletedError):
                await self._session.file(cap).own_header()
                return False
        return bool(Label.split(names[0].entry.name))

    async def _is_dangling(self, name: Name) -> bool:
        """Whether someone has deleted the file by its cap, and so left no cap that works. A pointer can come back."""
        file = self._session.file(name.entry.write_cap)
        with suppress(NotFoundError):
            try:
                await file.own_header()
                return False
            except UnvouchedError:
                return False
            except DeletedError:
                await file.delete(missing_ok=True, itself=True)  # The deleter may have held back what makes it final.
        now = await name.holder.get(name.entry.name)
        return bool(now and now.names_same(name.entry))


class _Copy:
    """Steps 2 and 3.

    Two sessions may be at them at once, with one copy. Each writes only onto a version of the copy that it knew before
    it read the old file, so neither can put back older content.
    """

    def __init__(
        self,
        session: Session,
        names: list[Name],
        new: WriteCap,
        seal: Seal | None,
        copies_links: bool,
        keeps_past: bool,
    ) -> None:
        self._keeps_past = keeps_past
        self._session, self._names, self._seal = session, names, seal
        self._entry = names[0].entry
        self._old = session.file(self._entry.write_cap)
        self._new = session.file(WriteCap(new.body))  # As a plain file, even a directory takes bytes.
        self._cap = new
        self._link_copies = LinkCopies(session, self._entry, Ending.UNSHARED) if copies_links else None
        self._known = Stat(0, 0, "")
        self._copied: Stat | None = None
        """The version of the old file that is in the known version of the copy."""
        self.rows: list[Entry] = []
        """Those that a directory's copy has inherited."""

    async def take_over(self) -> tuple[Stat, Stat]:
        """Returns the old file's last version, and the copy's."""
        await self._see_to_removed_links()
        await self._check_names()  # A name that lacks the fresh key could be the last to go, and leave the copy behind.
        with preparing():
            await self._new.create(b"", None, new_key=False)
        for _ in range(_ATTEMPTS):
            self._known, self._copied = await self._new.stat(), None
            with suppress(ConflictError):
                await self._old.look(self._copy)  # This takes long, so other writers are not yet kept waiting.
                if not self._cap.directory:
                    await bar_copy(self._session, self._entry.write_cap, self._cap)
                await self._old.point(self._close, keep_history=self._keeps_past)
                assert self._copied
                return self._copied, self._known
        raise ConflictError(f"someone else is unsharing {self._entry.name!r} too")

    async def _check_names(self) -> None:
        if self._entry.register and {*await Register(self._session, self._entry).tokens()} != {*_tokens(self._names)}:
            raise NoSuchEntryError

    async def _see_to_removed_links(self, version: Snapshot | None = None) -> None:
        if self._link_copies:
            await self._link_copies.make(version)
        elif self._entry.register and await Register(self._session, self._entry).removed_links():
            raise removed_links.RemovedLinkError(self._entry.name, [], Ending.UNSHARED)

    async def _close(self, draft: Draft) -> bytes:
        assert draft.snapshot
        await self._copy(draft.snapshot, draft.displaced)
        await self._check_names()
        await self._see_to_removed_links(draft.snapshot)
        if self._entry.register:
            confirmed = await Register(self._session, self._entry).confirmed()
            await Register(self._session, self._entry.superseded()).start(_tokens(self._names), confirmed)
        return pointer.closed(self._cap)

    async def _copy(self, version: Snapshot, displaced: Sequence[Snapshot] = ()) -> None:
        async def copy(draft: Draft) -> None:
            if draft.base != self._known:
                raise ConflictError
            await (self._copy_rows(version, draft) if self._cap.directory else copy_content(version, draft))
            take_place_of(version, self._old.cap, self._cap, draft)
            if not self._cap.directory:
                draft.stand_for(version.header)
            if self._keeps_past:
                name_cap = (self._entry.pointers or self._entry.caps)[0].write_cap()
                draft.sections[Tag.OLD_KEY] = pointer.naming_old_key(self._cap, name_cap, version.header)
            await conflicts.take_over(self._old.cap, version.header, displaced, draft)
            for cap in self._entry.pointers:
                with suppress(NotFoundError):
                    await conflicts.take_over(cap, await self._session.file(cap).own_header(), (), draft)

        conflicts = Conflicts(self._cap, self._session.file)
        if version.header.index != self._old.cap.index or version.header.section(Tag.SUCCESSOR):
            raise DeletedError("the file has been replaced")
        if self._copied != version.stat or displaced:
            with self._old.pinned(version):
                self._known, self._copied = await self._new.commit(copy, keep_base=False), version.stat

    async def _copy_rows(self, version: Snapshot, draft: Draft) -> None:
        await draft.truncate(0)
        tree = BTree(draft)
        session, old = self._session, self._entry.write_cap
        rows = [Entry.parse(key, raw, old) for key, raw in await scan(version)]
        await file_rows(session, old, list(filter(is_bound_for_trash, rows)))
        rows = [row for row in rows if not is_bound_for_trash(row)]
        self.rows = [*rows]
        if await has_trash(session, old):
            rows.append(earlier_row(old, self._cap, max(0, session.peers.host.wall_us())))
        for row in rows:
            await tree.set(fold(row.name), row.pack(self._cap))
        await tree.flush(draft)
        draft.sections[Tag.ANCESTORS] = ancestry.for_copy(version.header.section(Tag.ANCESTORS), old, self._cap)
        copy_departed(version.header, old, draft)
        draft.sections[Tag.SEAL] = self._seal.section_for(self._cap) if self._seal else b""
        if Label.split(self._entry.name):  # A directory that `rmdir` put in the trash goes on refusing names.
            draft.sections[Tag.EMPTIED] = version.header.section(Tag.EMPTIED)
        draft.modified_us = version.header.modified_us


async def _count_removed(session: Session, walk: Walk) -> None:
    """A restore may have died between giving a hard link its token and counting that.

    If its file has ended, it becomes a link again, which may have a copy.
    """

    def uncounted(now: Entry | None) -> Entry | None:
        return as_removed_link(now) if now and now.register else now

    for item in [item for item in walk.items if item.label and item.entry.register and not item.row]:
        register = Register(session, item.entry)
        if not (tokens := await register.tokens()):
            await Table(session, item.holder).edit(partial(Rows.swap, key=item.entry.name, change=uncounted))
        elif item.entry.token not in tokens:
            await register.count_again()


async def _count_removed_links(
    session: Session, top: WriteCap, walk: Walk, only: set[Cap | None] | None = None
) -> bool:
    """Those in the tree's trashes must get fresh keys too, and so must their copies. Returns whether there were any."""

    def without_copy(now: Entry | None) -> Entry | None:
        return now.noting(copy_key=b"") if now and now.counted else now

    inside, has_found = outward_links.indexes_inside(top, walk), False
    for item in walk.items:
        if item.row or not ((copy := item.entry.link_copy) and item.entry.cap) or (only and item.entry.cap not in only):
            continue
        if item.entry.cap.index in inside or await presence(session.file(copy.write_cap)) is Presence.EXISTS:
            has_found = True
            await returning.give_file(session, item)
            await Table(session, item.holder).edit(partial(Rows.swap, key=item.entry.name, change=without_copy))
    return has_found


async def _note_unsharing(names: list[Name], cap: Cap, *, is_unsharing: bool) -> None:
    """The top gets its fresh key first, and loses `given` with the old one. All under it is still shared then."""

    def noted(now: Entry | None) -> Entry | None:
        return now.but(is_unsharing=is_unsharing) if now and now.cap == cap else now

    for holder, entry in names:
        await holder.edit(partial(Rows.swap, key=fold(entry.name), change=noted))


def _called_off(entry: Entry) -> Entry:
    return entry.but(next_cap=None, keeps_past=False, stays_given=False)


async def _call_off_each(names: list[Name]) -> None:
    with suppress(TenfoldError):
        for name in names:
            if name.entry.next_cap:
                await call_off(name)


async def _end_pointers(name: Name) -> None:
    """Those of a deleted file would lead to the next file that is renamed over it."""

    def ended(now: Entry | None) -> Entry | None:
        return now.but(pointers=()) if now and now.caps == name.entry.caps else now

    if name.entry.pointers:
        for cap in name.entry.pointers:
            await Removal(name.holder.session).delete_file(cap.write_cap(), missing_ok=True)
        await name.holder.edit(lambda rows: rows.swap(name.entry.name, ended))


def _caps(names: list[Name]) -> list[Cap]:
    """Pointers belong to one name each."""
    return [cap for name in names for cap in name.entry.caps]


def _tokens(names: list[Name]) -> list[int]:
    return [name.entry.token for name in names]


async def _note_given(old: Entry, rows: Rows) -> Entry:
    entry = await rows.found(old.name, old)
    if entry.next_cap != old.next_cap:
        raise NoSuchEntryError
    await rows.set(entry.name, entry := entry.but(stays_given=True))
    return entry


async def _record(old: Entry, new: WriteCap, keeps_past: bool, rows: Rows) -> Entry:
    """This also calls off any move of the entry, which would leave the fresh key behind."""
    entry = await rows.found(old.name, old)
    if entry.next_cap not in (None, new) or entry.register != old.register:
        raise NoSuchEntryError
    entry = await legacy_renames.with_strays(rows.session, entry)
    entry = entry.but(keeps_past=entry.keeps_past or keeps_past)
    await rows.set(entry.name, entry := legacy_marks.unstamped(entry).but(next_cap=new, state=State.NAMED))
    return entry


async def _rewrite(old: Entry, times: tuple[Stat, Stat] | None, rows: Rows) -> None:
    """Has the row lead to the copy, even if someone has saved over the closed file. A time that was set holds on."""
    entry = await rows.get(old.name)
    if entry and entry.next_cap and (entry.cap, entry.next_cap) == (old.cap, old.next_cap):
        entry = await rows.supersede(entry)
    if entry and times and (entry.cap, entry.kind, entry.sequence) == (old.next_cap, Kind.FILE, times[0].sequence):
        await rows.set(entry.name, entry.timed(entry.mtime_ns, times[1]))
