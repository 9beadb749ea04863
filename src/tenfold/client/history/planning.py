"""What a restore to a time has to change. Making the plan changes no name and no content.

It reads the old tree, matches each of its entries with one that is under the path or in a trash now, and checks that
every old version can be fetched.

- One old file matches one present file. What matches nothing goes to the trash, or is made anew.
- Old content goes only under keys that opened it then, fresh keys, or those of an editor's later file whose cap was
  never given out, and which has come from no shared directory.
- No link that leads out of a tree takes saves again once that tree has fresh keys.
- The directories that lead to the path are used as they stand, or made anew. A newer one that is shared is refused.
- While an old directory cannot be read, nothing that existed then goes to the trash, unless its name is needed.
- A database's logs come back only if it and they are all of that very time (see `directory/databases.py`).
"""

import asyncio
import enum
import hashlib
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product
from typing import NamedTuple

from tenfold.base.database_files import LOG_INDEX, LOGS
from tenfold.base.times import show_time
from tenfold.client.api.file import File
from tenfold.client.directory import databases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.location import Location
from tenfold.client.directory.names import fold
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import stamps_under
from tenfold.client.directory.trash.restoring import is_gone
from tenfold.client.directory.trash.trashed import How
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.directory.unshare import ancestry
from tenfold.client.history.names import Names, existing_trail, has_ended, is_same
from tenfold.client.history.reverting import reads_same
from tenfold.client.history.revision import Doubt, NoSuchVersionError, Revision, UnlistedError
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import DeletedError, NotFoundError, RefusedError, UnavailableError
from tenfold.format import pointer
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag

AT_ONCE = 8
_WAS_A_LINK = "it was then a link out of the tree, whose caps have been taken back since, so what has the name stays"
_ONLY_READS = (
    "as a link that only reads, since the tree's caps have been taken back; 'tenfold ln' makes one that writes"
)
Saved = tuple[str, int, int]
"""An entry's mark, with its file's size and time of saving."""

_MATCHES_A_TURN = 1024


class Action(enum.StrEnum):
    REVERT = "revert"
    """A file gets its old content."""
    MOVE = "move"
    """It gets its old name back, from another."""
    UNDELETE = "undelete"
    """It comes back from the trash."""
    CREATE = "create"
    """It is made again. A file or a directory then has new caps."""
    CHMOD = "chmod"
    TRASH = "trash"
    SKIP = "skip"
    """It cannot be restored."""
    INEXACT = "inexact"
    """Its version from that very time may not be kept, so the last one before counts."""


class Change(NamedTuple):
    action: Action
    path: str
    detail: str = ""


class Terms(NamedTuple):
    time_us: int
    is_dry_run: bool
    is_partial: bool = False
    seen: str = ""
    version: Revision | None = None
    """For a single file, the one that was asked for by its number."""


@dataclass(eq=False)
class Old:
    """An entry of the old tree."""

    path: Location
    entry: Entry
    only: list[Entry] = field(default_factory=list)
    """For a directory that only leads to the path: the rest of the way. It is not restored itself."""
    children: list["Old"] = field(default_factory=list)
    revision: Revision | None = None
    """The content that a file is to get, if any."""
    match: Item | None = None
    cap: Cap | None = None
    """Of the file or directory that stands for it now. The top has it from the start, unless it has yet to be made."""
    is_placed: bool = False
    leads_to: "Old | None" = None
    """For a link to something of the old tree that has new caps."""
    enters_share: bool = False
    leaves_share: bool = False
    listed_under: Cap | None = None
    """The key that a directory had then. An alias leads to the present one."""
    has_fresh_keys: bool = False
    """Its match is a copy of it."""
    is_weakened: bool = False
    """It is a link that comes back only for reading."""
    shrinks: bool = False
    is_log: bool = False
    logs_change: bool = False
    problem: str = ""
    doubt: Doubt | None = None

    @cached_property
    def by_key(self) -> dict[str, "Old"]:
        return {fold(child.entry.name): child for child in self.children}

    def under(self) -> Iterator[tuple["Old", "Old"]]:
        """Each with its parent, from the top down."""
        for parent in (level := [self]):
            level += parent.children
            yield from ((parent, child) for child in parent.children)


async def stands_for(names: Names, old: Entry, now: Entry, time_us: int) -> bool:
    """Whether it may get the old one's content: it is the same thing, and no other file's cap opens it."""
    if not (is_same(old, now) and {*now.pointers[now.name_id == old.name_id :]} <= {*old.caps}):
        return False
    if now.cap == old.cap or now.comes_of(old):
        return True
    return not (now.given or now.may_have_left_share or now.register or await names.existed(now.write_cap, time_us))


async def was_or_is_database(session: Session, old: Revision | None, now: Cap | None) -> bool:
    """Then or now."""
    return bool((old and await databases.is_database(old)) or (now and await databases.is_database(session.file(now))))


async def version_unlike(old: Revision, file: File) -> str:
    """The file's current one, unless that has the old content."""

    async def compare(current: Snapshot) -> str:
        return "" if await reads_same(old, current) else current.stat.last_change

    return await file.look(compare)


def mark_of(state: object) -> str:
    return hashlib.sha256(ascii(state).encode()).hexdigest()[:32]


class Plan:
    def __init__(self, names: Names, top: Old, terms: Terms) -> None:
        self._names, self.top, self._terms, self._time_us = names, top, terms, terms.time_us
        self._session = top.path.grid
        self.walk = Walk(self._session)
        self._items: dict[tuple[Cap | None, str], Item] = {}
        """What is there now, by the directory or trash that has it and its folded name there."""
        self.matched: dict[tuple[Cap | None, str], Old] = {}
        self.taken: set[tuple[Cap, str]] = set()
        """Where matches are, or have been."""
        self._beside: set[str] = set()
        """If the path is a database's, the folded names of its logs."""
        self._entered: dict[Cap | None, Old] = {}
        """Up to release 0.5.0, a directory could get a second real name. It is read under only one."""
        self._left_out: list[Change] = []
        self.versions: dict[Cap | None, str] = {}
        """Of the files that are to get their old content."""
        self.seen_in: dict[tuple[Cap, str], set[Saved]] = {}
        """What is in each thing that is to go to the trash."""
        self.needs_partial = False

    async def make(self) -> None:
        await self._read_tree()
        await self._read_logs()
        await self._match()
        self._leave_unshared()
        if any(old.problem and old.entry.kind is Kind.DIRECTORY for _, old in self.top.under()):
            await each(list(self.added()), self._spare_if_older, AT_ONCE)
        await self._close_old_links()
        self._note_shares()
        contents = {old: old.revision for _, old in self.top.under() if old.revision}
        await each(contents, self._check, AT_ONCE)
        for parent, old in self.top.under():  # A share's readers may have kept its key, and must get no fresh one.
            if old.match and old.match.place.directory != parent.cap:
                old.is_placed = False
                was_unshared = old.enters_share and not old.problem and old.match.entry.comes_of(old.entry)
                if old.entry.counted and (was_unshared or (old.leaves_share and (_gains(old) or not old.problem))):
                    self._unmatch(old)
                    old.revision = None if old.problem else contents.get(old)
                    if old.revision:
                        await self._check(old)
        await each([step for step in self.top.under() if step[1].entry.kind is Kind.FILE], self._sort_logs, AT_ONCE)

    def links(self) -> tuple[Location, ...]:
        return tuple(old.path for _, old in self.top.under() if self._leads_out(old))

    async def doubts(self) -> list[Doubt]:
        """In place of `make`: all that keeps the old tree from being known exactly."""
        await self._read_tree()
        olds = self.top, *(old for _, old in self.top.under())
        return [old.doubt or Doubt(old.problem) for old in olds if old.doubt or old.problem]

    async def _read_tree(self) -> None:
        level = [self.top]
        while level:
            await each(level, self._read, AT_ONCE)
            level = [child for old in level for child in old.children]

    async def _read(self, old: Old) -> None:
        entry = old.entry
        try:
            if old.only:
                old.children = [Old(old.path / old.only[0].name, old.only[0], old.only[1:])]
            elif entry.kind is Kind.FILE and entry.counted:
                old.revision = self._terms.version or await self._names.content(entry, self._time_us)
                old.doubt = self._accept(old.revision)
            elif entry.kind is Kind.DIRECTORY and (entry.counted or old is self.top):
                if self._entered.setdefault(entry.cap, old) is not old:
                    return
                entries, version = await self._names.entries(entry.write_cap, self._time_us)
                doubt, old.listed_under = self._accept(version), version.cap
                old.children, old.doubt = [Old(old.path / one.name, one) for one in entries], doubt or old.doubt
        except (NoSuchVersionError, UnavailableError) as error:
            if isinstance(error, DeletedError) and old is not self.top:
                now = await _now_at(old.path)
                is_unshared = now and now.comes_of(entry)
                why = "its earlier versions were erased" if is_unshared else "it has been deleted for good"
                self._give_up(old, UnlistedError(why))
            elif entry.state is not State.NEW or not isinstance(error, NoSuchVersionError | NotFoundError):
                self._give_up(old, error)

    async def _read_logs(self) -> None:
        """If the path is a database's, they are restored with it."""
        for parent, old in [step for step in self.top.under() if step[0].only and step[1].revision]:
            if await was_or_is_database(self._session, old.revision, None) or await self._is_database_now(old):
                had_name = await self._names.entry(parent.entry, old.entry.name, self._time_us)
                for name in (old.entry.name + ending for ending in (*LOGS, LOG_INDEX)):
                    self._beside.add(fold(name))
                    entry = None if self._terms.version else await self._names.entry(parent.entry, name, self._time_us)
                    if not (entry or self._terms.version or had_name) and (now := await _now_at(parent.path / name)):
                        entry = now if now.counted and await self._names.existed(now.write_cap, self._time_us) else None
                    if entry:
                        parent.children.append(Old(parent.path / name, entry))
                        await self._read(parent.children[-1])

    async def _is_database_now(self, old: Old) -> bool:
        now = await _now_at(old.path)
        return await was_or_is_database(self._session, None, now.cap if now and now.kind is Kind.FILE else None)

    async def _sort_logs(self, step: tuple[Old, Old]) -> None:
        """A database that stays as it is keeps the logs that it has. One that is not of that very time gets none."""
        parent, old = step
        keys = [fold(old.entry.name + ending) for ending in (*LOGS, LOG_INDEX)]
        then = [its for key in keys if (its := parent.by_key.get(key)) and its.entry.kind is Kind.FILE]
        now = [item for key in keys if (item := self._items.get((parent.cap, key)))]
        if not ((then or now) and await was_or_is_database(self._session, old.revision, old.cap)):
            return
        for its in then:
            its.is_log = True
        if any(one.doubt or one.problem for one in (old, *then) if not one.entry.name.endswith(LOG_INDEX)):
            for its in then:
                parent.children.remove(its)
                self._left_out.append(Change(Action.SKIP, str(its.path), "it may not fit its database's version"))
                if its.match:
                    del self.matched[spot_of(its.match)]
        for item in now if old.problem and old.is_placed else ():
            self._keep(parent, item, "its database stays as it is")
        old.logs_change = any(spot_of(item) not in self.matched for item in now)
        old.logs_change |= any(its.revision or not its.is_placed for its in then if its in parent.children)

    def _accept(self, version: Revision) -> Doubt | None:
        self.needs_partial |= bool(version.doubt)
        if version.doubt and not self._terms.is_partial:
            raise UnlistedError(version.doubt)
        return version.doubted

    def _give_up(self, old: Old, error: Exception) -> None:
        helps = old is not self.top or self.needs_partial
        old.problem, old.revision, self.needs_partial = str(error), None, True
        if old is self.top or not self._terms.is_partial:
            advice = "; --partial restores what can be" * helps
            error.args = (f"nothing was changed, since {old.path} cannot be restored: {error}{advice}",)
            raise error

    async def _present(self) -> list[Item]:
        """Renames and moves that were cut off are settled first, so that each row is what it seems."""

        async def settle(cap: Cap) -> bool:
            async def get_each(rows: Rows) -> None:
                for name in names:
                    await rows.get(name)

            with suppress(NotFoundError):
                stored = await Table(self._session, cap).stored()
                if names := [row.name for row in stored.entries if row.renaming or row.move]:
                    await Directory(self._session, cap).edit(get_each)
                    return True
            return False

        if not self.top.cap:
            return []
        top = Place.of(self.top.cap.write_cap())
        if any(await each({item.holder: None for item in (await self.walk.through([top])).items}, settle, AT_ONCE)):
            self.walk = await Walk(self._session).through([top])
        return [item for item in self.walk.items if item.how is not How.CLOSED]

    async def _match(self) -> None:
        """One old file to one present file, from under the path or from a trash. Its own key and place come first."""
        way, by_file = [fold(entry.name) for entry in self.top.only], _Unmatched()
        unmatched: list[Item] = []
        for item in sorted(await self._present(), key=lambda item: (bool(item.removed_us), -item.removed_us)):
            self._items[spot_of(item)] = item
            keys = [*map(fold, (*item.place.names, item.name))]
            if item.removed_us or keys[: len(way)] == way or (keys[:-1] == way[:-1] and keys[-1] in self._beside):
                unmatched.append(item)
                by_file.add(item)
        files: dict[Cap | None, Cap | None] = {}
        counts = Counter(old.entry.cap for _, old in self.top.under() if old.entry.counted)
        for terms in [(True, True), (None, True)], [(True, False)], [(False, True)], [(False, False)]:
            for number, ((parent, old), (own_key, own_place)) in enumerate(product(self.top.under(), terms), 1):
                if not number % _MATCHES_A_TURN:
                    await asyncio.sleep(0)  # So that a signal ends the command.
                if old.only or old.match:
                    continue
                here = self._items.get((parent.cap or parent.entry.cap, fold(old.entry.name)))
                for item in by_file.among(old.entry, [here] if here else []) if own_place else by_file.of(old.entry):
                    if not _is_alike(old.entry, item.entry) or (own_key and item.entry.cap != old.entry.cap):
                        continue
                    if (item.label and await is_gone(self._session, item)) or await self._is_dangling(old, item.entry):
                        continue
                    is_editors = item.entry.cap != old.entry.cap and not item.entry.comes_of(old.entry)
                    # A copy in its place comes before a moved original. An editor's file must get no further names.
                    if is_editors and (own_key is None or counts[old.entry.cap] > 1):
                        continue
                    stands = old.problem or await stands_for(self._names, old.entry, item.entry, self._time_us)
                    file = item.entry.cap
                    if stands and (not old.entry.counted or files.setdefault(old.entry.cap, file) == file):
                        self.take(old, item)
                        by_file.remove(item)
                        break
        await self._match_unshared(unmatched)
        for _, old in list(self.top.under()):
            if old.match and (first := self._entered.get(old.entry.cap)) and not first.match:
                first.children, old.children, self._entered[old.entry.cap] = [], first.children, old
        self._match_links()
        await each([step for step in self.top.under() if not step[1].only], self._match_renewed_link, AT_ONCE)
        for parent, old in self.top.under():  # These only stay, and nothing is saved to them in another's stead.
            here = self._items.get(spot := (parent.cap, fold(old.entry.name)))
            stays = here and (old.only or old.problem) and here.entry.kind is old.entry.kind
            if here and stays and not (old.match or spot in self.matched or await self._is_dangling(old, here.entry)):
                self.take(old, here)
            if old.only:
                if old.match and old.match.entry.may_be_known and old.match.entry.file_id != old.entry.file_id:
                    raise RefusedError(f"nothing was changed: {old.path} is now another directory, and may be shared")
                old.entry = old.match.entry if old.match else old.entry.but(owned=True)
            old.is_placed = bool(old.match and old.match is here)

    def _match_links(self) -> None:
        """One that comes back must not lead to an original that has left the tree."""
        real = {cap.index: old for _, old in self.top.under() if old.entry.counted for cap in old.entry.caps}
        for parent, link in self.top.under():
            target = real.get(link.entry.cap.index) if link.entry.cap and not link.entry.counted else None
            if not target or target.problem or target.only or (link.match and not link.match.removed_us):
                continue
            if not (target.match and link.entry.is_link_to(target.match.entry)):
                self._unmatch(link)
                link.leads_to, here = target, self._items.get((parent.cap, fold(link.entry.name)))
                if here and target.match and here.entry.is_link_to(target.match.entry):
                    self.take(link, here)

    async def _match_renewed_link(self, step: tuple[Old, Old]) -> None:
        """A share's new cap keeps its name, if the old one has been taken back, or only let the member read."""
        parent, link = step
        here, old = self._items.get((parent.cap, fold(link.entry.name))), link.entry.cap
        if not (here and old and here.entry.cap) or link.entry.counted or here.entry.counted or link.leads_to:
            return
        if spot_of(here) in self.matched or (link.match and not link.match.removed_us):
            return
        if (isinstance(here.entry.cap, WriteCap) and here.entry.cap.read_cap() == old) or await has_ended(
            self._session, old
        ):
            self._unmatch(link)
            link.entry = here.entry
            self.take(link, here)

    async def _is_dangling(self, old: Old, now: Entry) -> bool:
        """Whether the name's file was deleted by its cap. If the old version is held, a copy then gets the name."""
        if old.problem or not (now.cap and now.counted):
            return False
        if now.cap == old.entry.cap and not (old.only or self._terms.version):
            return await self._names.has_ended(now.cap, self._time_us)
        return await has_ended(self._session, now.cap)

    def _note_shares(self) -> None:
        """Of each match, whether its way back changes who can read it."""
        now: dict[Cap | None, set[Cap | None]] = {}
        for item in self.walk.items:
            if item.inside and item.entry.counted:
                now[item.entry.cap] = now.get(item.place.directory, set()) | _share_of(item)
        then: dict[Old, set[Cap | None]] = {self.top: set()}
        for parent, old in self.top.under():
            then[old] = then[parent] | _share_of(old.match)
            if old.match:
                shares = now.get(old.match.place.directory, set())
                old.enters_share, old.leaves_share = bool(then[parent] - shares), bool(shares - then[parent])

    def _unmatch(self, old: Old) -> None:
        if old.match:
            del self.matched[spot_of(old.match)]
        old.match, old.cap, old.is_placed = None, None, False

    async def _match_unshared(self, items: list[Item]) -> None:
        """Up to release 0.6.0, only a directory's header said what an unsharing had made it from."""

        async def ancestors(item: Item) -> bytes:
            with suppress(DeletedError):
                return (await self._session.file(item.entry.write_cap).own_header()).section(Tag.ANCESTORS)
            return b""

        lost = [
            old for _, old in self.top.under() if old.problem and not old.match and old.entry.kind is Kind.DIRECTORY
        ]
        items = [item for item in items if lost and item.inside and item.entry.counted]
        for (item, section), old in product(zip(items, await each(items, ancestors), strict=True), lost):
            is_free = not old.match and spot_of(item) not in self.matched
            if is_free and ancestry.descends(section, item.entry.write_cap, old.entry.write_cap.index):
                self.take(old, item)

    def _leave_unshared(self) -> None:
        """What was moved out of a directory and then unshared must not show its new keys there."""
        spots = set[tuple[Cap, str]]()
        for parent, old in self.top.under():
            if (item := old.match) and old.problem and old.cap != old.entry.cap and item.place.directory != parent.cap:
                self._unmatch(old)
                spots.add(spot_of(item))
        for parent, item in list(self.added()) if spots else ():
            if not spots.isdisjoint(map(spot_of, self.walk.under(item) or [item])):
                self._spare(parent, item, "it seems to have been unshared since, so it stays where it is")

    async def _close_old_links(self) -> None:
        """Whoever has lost their keys since may have those of what a link led to. So it must take no saves again.

        A copy that has its name stays. Otherwise it comes back only for reading, as one in a trash does.
        """
        if not self.links():
            return
        top = self.top
        rekeyed = (
            {top} if top.cap != (top.listed_under or top.entry.cap) and (top.cap or top.entry.is_shared) else set()
        )
        for parent, old in top.under():
            if parent in rekeyed or old.has_fresh_keys or (not old.match and await self._was_taken_back(old)):
                rekeyed.add(old)
        chosen_in = {old.cap for old in rekeyed}  # A link that is still in one of these was kept by choice.
        for parent, old in top.under():
            is_chosen = old.match and old.match.place.directory in chosen_in
            if parent in rekeyed and not (is_chosen or old.leads_to) and self._leads_out(old):
                self._unmatch(old)
                self._close_link(old, self._items.get((parent.cap, fold(old.entry.name))))

    async def _was_taken_back(self, old: Old) -> bool:
        """For a directory that is to be made anew. Its old row may be from before it was shared."""
        if old.entry.is_shared or not (old.entry.kind is Kind.DIRECTORY and old.entry.counted):
            return old.entry.is_shared
        with suppress(NotFoundError):
            versions = await self._session.file(old.entry.write_cap).past.own()
            return any(pointer.is_closed(one.header) for one in versions)
        return False

    def _close_link(self, link: Old, here: Item | None) -> None:
        link.entry = link.entry.but(cap=link.entry.write_cap.read_cap())
        is_free = here and here.entry.kind is link.entry.kind and spot_of(here) not in self.matched
        if here and is_free and (here.entry.counted or here.entry.cap == link.entry.cap):
            link.entry, link.is_placed, link.problem = here.entry, True, _WAS_A_LINK * here.entry.counted
            self.take(link, here)
        else:
            link.is_weakened = True

    def _leads_out(self, link: Old) -> bool:
        if link.only or link.entry.counted or not isinstance(link.entry.cap, WriteCap):
            return False
        return not any(link.entry.is_link_to(old.entry) for _, old in self.top.under())

    async def _spare_if_older(self, added: tuple[Old, Item]) -> None:
        """It may have been in a directory that cannot be read, so it is not known to have been added."""
        parent, item = added
        for one in self.walk.under(item) or [item]:
            if one.entry.counted and any([await self._names.existed(cap, self._time_us) for cap in one.entry.caps]):
                return self._spare(parent, item, "where it was is not known")

    def _spare(self, parent: Old, item: Item, why: str) -> None:
        """Unless another is to get its name back."""
        if not any(fold(old.entry.name) == fold(item.name) for old in parent.children if old.match or not old.problem):
            self._keep(parent, item, why)

    def _keep(self, parent: Old, item: Item, why: str) -> None:
        parent.children.append(old := Old(parent.path / item.name, item.entry, is_placed=True, problem=why))
        self.take(old, item)

    def take(self, old: Old, item: Item) -> None:
        old.match, old.cap, self.matched[spot_of(item)] = item, item.entry.cap, old
        old.has_fresh_keys = item.entry.cap != old.entry.cap and item.entry.comes_of(old.entry)
        self.taken.add(spot_of(item))

    async def _check(self, old: Old) -> None:
        revision = old.revision
        assert revision
        try:
            if not old.cap or (old.match and old.match.entry.trash.copy_key):
                await reads_same(revision, None)
            elif version := await version_unlike(revision, file := self._session.file(old.cap)):
                self.versions[old.cap] = version
                old.shrinks = revision.size < (file.last_seen or await file.stat()).size
            else:
                old.revision = None
        except UnavailableError as error:
            self._give_up(old, error)

    def added(self) -> Iterator[tuple[Old, Item]]:
        olds = [self.top, *(old for _, old in self.top.under() if old.entry.counted)]
        olds = [old for old in olds if self._entered.get(old.entry.cap, old) is old]
        whole = {old.cap: old for old in olds if old.entry.kind is Kind.DIRECTORY and not (old.only or old.problem)}
        on_way = {(old.cap, fold(old.only[0].name)): old for old in olds if old.only and not old.children[0].problem}
        on_way |= {(old.cap, key): old for old in on_way.values() if not old.only[1:] for key in self._beside}
        for spot, item in self._items.items():
            if not item.label and spot not in self.matched and (parent := whole.get(item.holder) or on_way.get(spot)):
                yield parent, item

    def changes(self) -> Iterator[Change]:
        for _, old in self.top.under():
            path, item = str(old.path), old.match
            if item and not old.is_placed:
                yield (
                    Change(Action.UNDELETE, path)
                    if item.removed_us
                    else Change(Action.MOVE, path, f"from {self.top.path / item.path}")
                )
            if old.problem:
                yield Change(Action.SKIP, path, old.problem)
            elif not item:
                yield Change(Action.CREATE, path, _ONLY_READS if old.is_weakened else "")
            elif old.revision:
                yield Change(Action.REVERT, path, f"to {show_time(old.revision.time_us)}")
            if item and item.entry.mode != old.entry.mode:
                yield Change(Action.CHMOD, path, f"to {old.entry.mode:o}")
        yield from self._left_out
        for parent, item in self.added():
            yield Change(Action.TRASH, str(parent.path / item.name))
        for old in self.top, *(old for _, old in self.top.under()):
            if old.doubt and not old.problem:
                yield Change(Action.INEXACT, str(old.path), old.doubt.why)

    async def mark(self) -> str:
        def state_of(old: Old) -> tuple[object, ...]:
            item = old.match
            now = item and (item.path, item.entry.mark, item.entry.mode, item.removed_us)
            return old.path.names, bool(old.problem), now, self.versions.get(old.cap)

        added = sorted((item for _, item in self.added()), key=lambda item: (item.path, item.entry.mark))
        self.seen_in = dict(zip(map(spot_of, added), await each(added, self.saved_in, AT_ONCE), strict=True))
        to_trash = [(item.path, sorted(self.seen_in[spot_of(item)])) for item in added]
        return mark_of([self.top.entry.mark, to_trash, *(state_of(old) for _, old in self.top.under())])

    async def saved_in(self, item: Item) -> set[Saved]:
        with suppress(UnavailableError):  # That does not keep it from going to the trash.
            stamps = await stamps_under(self._session, item.entry)
            return {(entry.mark, stamp.size, stamp.saved_ns) for stamp, entry in stamps.items()}
        return {(item.entry.mark, -1, -1)}


async def _now_at(path: Location) -> Entry | None:
    return next(iter((await existing_trail(path))[len(path.names) :]), None)


def spot_of(item: Item) -> tuple[Cap, str]:
    return item.holder, fold(item.entry.name)


def _gains(top: Old) -> bool:
    """Whether its match is to get any content or name."""
    return bool(top.revision) or any(old.revision or not (old.is_placed or old.problem) for _, old in top.under())


def _share_of(item: Item | None) -> set[Cap | None]:
    return {item.entry.cap} if item and item.entry.is_shared else set()


def _identities(entry: Entry) -> list[bytes | str]:
    """A file that was saved by renaming has the name's first file among its pointers."""
    return [entry.mark, entry.file_id, entry.name_id, *(cap.index for cap in entry.caps)]


class _Unmatched:
    """The present items that are still free, by their identities. Thousands of equal symlinks have the same."""

    def __init__(self) -> None:
        self._items = defaultdict[bytes | str, OrderedDict[tuple[Cap, str], Item]](OrderedDict)

    def add(self, item: Item) -> None:
        for key in {*_identities(item.entry), *item.entry.was}:
            self._items[key][spot_of(item)] = item

    def remove(self, item: Item) -> None:
        for key in {*_identities(item.entry), *item.entry.was}:
            del self._items[key][spot_of(item)]

    def of(self, entry: Entry) -> Iterator[Item]:
        """In the order in which they were added."""
        return (item for key in _identities(entry) for item in self._items.get(key, {}).values())

    def among(self, entry: Entry, items: list[Item]) -> Iterator[Item]:
        return (item for item in items if any(spot_of(item) in self._items.get(key, ()) for key in _identities(entry)))


def _is_alike(old: Entry, new: Entry) -> bool:
    """A directory's second real name can come back only as a link."""
    is_second = old.kind is Kind.DIRECTORY and bool(old.register)
    return old.kind is new.kind and (is_second or old.counted == bool(new.counted or new.trash.former_register))
