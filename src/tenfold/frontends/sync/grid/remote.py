"""Reading the grid: each directory's entries and each file's version, and again only when there is reason to."""

import asyncio
from collections import ChainMap, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress

from tenfold.base import system
from tenfold.base.database_files import database_of
from tenfold.client.api.change_logs import log_of
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.hints.change_log import KEPT_RECORDS
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.notices import is_removed
from tenfold.client.directory.stored.asking import is_unmade
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.removed import has_moved_out, takes_no_notice
from tenfold.errors import DeletedError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.frontends.sides import Side, side_of
from tenfold.frontends.sync.disk.content import ChangedError
from tenfold.frontends.sync.grid.changes import ChangeLogs
from tenfold.frontends.sync.grid.grid_tree import GridTree, Listed, identity_of, is_link, node_of
from tenfold.frontends.sync.grid.share import ElsewhereError, Name, RemovedError, Share, lost_of, names_on
from tenfold.frontends.sync.leaving_out.ignoring import IGNORE_FILE, Rules, is_list
from tenfold.frontends.sync.memory.bookmark import Bookmark
from tenfold.frontends.sync.trees import (
    TOP,
    Remote,
    Synced,
    above,
    child_of,
    name_of,
    parent_of,
    with_all_above,
)

FILES_AT_ONCE = 256
"""So many are checked between two plans, so that checking a large tree holds up no change."""
MOST_ENTRIES = 3000
"""With more than these at hand, the directories in which there is nothing to do are closed."""
KEPT_OPEN = 32
RECEIVING_S, MOST_ROUNDS = 60.0, 20


class OutdatedError(ChangedError):
    """The step cannot tell what to do before the next plan has looked at the grid again. It has not failed."""


class RemoteTree:
    """`trail` is the directories on the path to the one that is synced, which is the last. `place` is that path.

    `attempted` is the paths that this device may have changed since they were synced.
    """

    def __init__(
        self,
        grid: Grid,
        trail: list[Cap],
        synced: Mapping[str, Synced],
        attempted: Collection[str],
        place: GridPath | None = None,
    ) -> None:
        self.grid, self.top, self._place = grid, trail[-1], place or grid.path(trail[-1])
        self._share, self._way_in = Share(grid), names_on(place, trail) if place else []
        self.find = self._share.find
        self._above = {identity_of(name.holder): name.holder for name in self._way_in}
        self._above_stats = dict.fromkeys(self._above, Stat(0, 0, ""))
        self._named_above: set[str] = set()
        """Those on the way in, and the top, that are reached by names of their own and not by links."""
        self.tree = GridTree(self.top, synced, attempted)
        self.nodes, self.failures = self.tree.nodes, self.tree.failures
        self.logs = ChangeLogs(grid, self.top, self._on_hints)
        self.wake: Callable[[], None] = lambda: None
        """Is called when a log has brought news."""
        self._trail, grid.hints.is_automatic = trail, False
        self._stale: set[str] = set()
        """The identities of what is to be read."""
        self._changed: set[str] = set()
        """Those of the files that have been read since the tree was last built."""
        self._wanted = {TOP}
        """The paths of the directories that are to be opened."""
        self._other_ends: set[str] = set()
        """The identities of directories that may have the other end of a move."""
        self._receiving: dict[str, float] = {}
        """When each was last found to have such an end."""
        self._ended: set[str] = set()
        """The identities of what has just been found deleted. Its paths are known only once the tree is built."""
        self._hints: set[str] = set()
        self._unannounced: set[str] = set()
        self._links_sought: dict[Cap, str] = {}
        """By register, its version when all directories were last read for its file's names."""
        self._is_resumed = False
        """The record has stood in for the grid."""
        self._followed_before: set[Cap] = set()
        self._outdated = self._is_all_outdated = True
        self._lately = deque[str](maxlen=KEPT_OPEN)

    @property
    def entries(self) -> Mapping[str, Entry]:
        return self.tree.entries

    @property
    def stats(self) -> Mapping[str, Stat]:
        """By identity."""
        return ChainMap(self.tree.stats, self._above_stats)

    def cap_of(self, identity: str) -> Cap | None:
        return self.tree.cap_of(identity) or self._above.get(identity)

    # ---- Reasons to look ----

    async def start(self, bookmark: Bookmark | None = None) -> bool:
        """Returns whether every file is going to be read."""
        await self._look_at(set(self._above))
        if not (bookmark and self.top.index in bookmark.positions):
            await self.logs.start(self.top)
            return True
        self.logs.positions = bookmark.positions
        for path, was in self.tree.synced.items():
            self.nodes[path] = was.remote
        unsettled = {*bookmark.unsettled, *self.tree.attempted}
        self._wanted |= with_all_above(unsettled)
        self._stale.update(self.nodes[path].identity for path in unsettled if path in self.nodes)
        self._is_resumed = True
        changed = {
            at for path, is_changed in bookmark.unsettled.items() if is_changed for at in (path, parent_of(path))
        }
        for path in changed if len(changed) <= KEPT_RECORDS else ():  # More are from a first fetch.
            if path in self.nodes and self.nodes[path].identity:
                self.announce(self.nodes[path].identity)
        try:
            await self.logs.read(self.top)
        except TenfoldError:
            self.doubt_all()
            return True
        return False

    @property
    def is_current(self) -> bool:
        return not (self._stale or self.tree.unchecked or self._hints or self._outdated or self._wanted)

    @property
    def unchecked(self) -> int:
        return len(self.tree.unchecked)

    def suspect(self, identity: str, *, unannounced: bool = False) -> None:
        self._stale.add(identity)
        if unannounced:
            self._unannounced.add(identity)

    def want(self, directories: Iterable[str]) -> int:
        """Has the next `refresh` open these and all above them. Returns how many of those are closed."""
        closed = list(filter(self.tree.is_closed, with_all_above(directories)))
        self._wanted.update(closed)
        self._lately += closed
        return len(closed)

    def read_time(self, path: str) -> None:
        """For `time_of`, where that has never been read."""
        node = self.nodes[path]
        if node.kind is Kind.FILE:
            self.suspect(node.identity)
        self.want([path])

    def doubt_all(self, top: str = TOP, *, files: bool = True) -> None:
        for node in filter(None, map(self.nodes.get, (top, *self.nodes.under(top)))):
            if node.kind is Kind.DIRECTORY:
                self._stale.add(node.identity)
            elif files and node.identity:
                self.tree.unchecked.add(node.identity)

    def leave_off(self, off: Mapping[str, str]) -> None:
        """The directories with these paths, or these identities, are not entered."""
        self._outdated |= off != self.tree.off
        self.tree.off = off

    def note(self, identity: str, stat: Stat, revival: bytes = b"") -> None:
        """A step has read or saved this version."""
        self.tree.stats[identity], self.tree.revivals[identity] = stat, revival
        self._changed.add(identity)
        self._outdated = True

    def _on_hints(self, directory: Cap, hints: set[str] | None) -> None:
        for path in self.tree.paths_of(identity_of(directory)) if hints is None else ():
            self.doubt_all(path)
        self._hints |= hints or set()
        self.wake()

    # ---- For steps ----

    def announce(self, identity: str) -> None:
        """Tells every folder that has this file or directory, also those that sync a directory above or below."""
        around = (self.entries[at].cap for at in with_all_above(self.tree.paths_of(identity)) if at in self.entries)
        hints = self.grid.hints
        hints.announce(bytes.fromhex(identity), {self.top} | hints.logged.intersection([*around, *self._trail]))

    def entry(self, path: str, seen: Remote) -> Entry:
        entry = self.entries.get(path)
        if not entry or node_of(entry).identity != seen.identity:
            raise ChangedError
        return entry

    async def check_shared(self, path: str, entry: Entry) -> Entry:
        """Raises unless the member's path, and then this one, lead to the entry at this moment. Gives it as it is."""
        if not (path in self.entries and self.entries[path].names_same(entry)):
            raise ChangedError
        names = [Name(self.holder(at).cap, self.entries[at]) for at in (path, *above(path)) if at] + self._way_in
        found = await self._share.find([(name.holder, name.entry.name) for name in names])
        if lost := lost_of(names, found):
            for name in lost:
                self.suspect(identity_of(name.holder), unannounced=True)
            raise ChangedError("it has been moved or removed on the grid")
        return (found[0] if path else None) or entry

    async def has_any(self, path: str, names: list[str]) -> bool:
        """Whether the directory of this path has one of these names at this moment."""
        return any(await self._share.find([(self.holder(path).cap, name) for name in names]))

    async def check_links_known(self, entry: Entry) -> None:
        """For `is_hard_linked`, with an entry that was just read. A new name may be in any directory."""
        if entry.register and entry.counted and len(await (register := Register(self.grid, entry)).tokens()) > 1:
            seen = register.file.last_seen or await register.file.stat()
            if self._links_sought.get(register.file.cap) != seen.version:
                self._links_sought[register.file.cap] = seen.version
                self.doubt_all(files=False)
                raise OutdatedError

    def has_shared_within(self, top: str) -> bool:
        return any(map(self.tree.is_shared, (top, *self.nodes.under(top))))

    def leave_out(self, path: str, entry: Entry) -> None:
        """It has turned out to be a database's side file."""
        self.tree.side_files.add((path, entry.cap))
        self._outdated = self._is_all_outdated = True

    @property
    def lacking_commits(self) -> dict[str, Side | None]:
        """The databases whose logs on the grid hold commits, and the side to which each is known to belong."""
        filled = (at for at, cap in self.tree.wals.items() if (stat := self.stats.get(identity_of(cap))) and stat.size)
        databases = (database for path in filled if (database := database_of(path)) in self.entries)
        stats = {path: self.stats.get(self.nodes[path].identity) for path in databases}
        return {at: side_of(Header.parse(stat.header)) if stat and stat.header else None for at, stat in stats.items()}

    def holder(self, path: str) -> Directory:
        """The directory that has, or is to have, this path's name."""
        entry = self.entries.get(parent_of(path))
        if not (entry and entry.cap and entry.cap.directory):
            raise ChangedError
        return self.grid.directory(entry.cap)

    @contextmanager
    def doubting(self, identity: str) -> Iterator[None]:
        """Around a use of a file. If that fails, the file may have changed, or a save have taken effect after all."""
        try:
            yield
        except BaseException:
            self.suspect(identity, unannounced=True)
            raise

    @contextmanager
    def changing(self, directory: Directory) -> Iterator[None]:
        """Around a change to its names."""
        with self.doubting(identity_of(directory.cap)):
            yield
        self.suspect(identity_of(directory.cap))
        self.announce(identity_of(directory.cap))

    def is_hard_linked(self, entry: Entry) -> bool:
        """Whether the tree has this file under another name too. A mere link is meant to follow its edits."""
        return bool(entry.register) and len(self._names_of(entry)) > 1

    def _names_of(self, entry: Entry) -> dict[tuple[str, str], str]:
        """A path for each, by its directory's identity. A directory that has two names shows each of its own twice."""
        paths = filter(None, self.tree.paths_of(node_of(entry).identity))
        counted = (at for at in paths if self.entries.get(at, entry).counted)
        return {(self.nodes[parent_of(at)].identity, name_of(at)): at for at in counted}

    def time_of(self, path: str) -> int | None:
        """None until it has been read."""
        stat = self.tree.stats.get((node := self.nodes[path]).identity) if path in self.tree.entries else None
        if not (stat and stat.header) or (node.kind is Kind.FILE and stat.last_change != node.content.decode()):
            return None
        return self.entries[path].modified_ns(stat)

    def spelling(self, path: str) -> str:
        return self.entries[path].name if path in self.entries else name_of(path)

    # ---- Looking ----

    async def refresh(self, rules: Rules) -> None:
        """The tree changes only once all directories are read, so no step that runs meanwhile sees half of a move."""
        tree = self.tree
        due = self._stale | {self.nodes[path].identity for hint in self._hints for path in tree.paths_of(hint)}
        due.update(tree.unchecked.pop() for _ in range(min(FILES_AT_ONCE, len(tree.unchecked))))
        self._stale, self._hints = set(), set()
        if rules is not tree.rules:
            tree.rules, self._outdated, self._is_all_outdated = rules, True, True
        self._unannounced |= {self.nodes[path].identity for path in self._wanted if tree.is_closed(path)} - due
        self.want(path for identity in due for path in tree.paths_of(identity))
        # A directory that has changed with no word from another folder may have been moved out, and be private by now.
        found = [at for one in due & self._unannounced if one in tree.listings for at in tree.paths_of(one)]
        later = {identity for identity in due if not self.cap_of(identity)}
        await self._look_at(due)
        holders = {self.nodes[at].identity for path in found for at in above(path)}
        self._unannounced |= holders
        await self._look_at(holders | self._above.keys() if found else set())
        await self._build()
        await self._look_at({one for one in later if one not in tree.listings and one not in self.failures})
        await self._build()
        ended, self._ended = self._ended, set()
        if holders := await self.follow_grants(path for identity in ended for path in tree.paths_of(identity)):
            await self._look_at(holders)  # No plan is to take a share that goes on for one that has ended.
            await self._build()

    def rest(self, directories: Collection[str]) -> None:
        """Closes all but these and the last that were wanted, if many entries are at hand."""
        if len(self.entries) > MOST_ENTRIES and not (self._changed or self.tree.unchecked):
            self.tree.close_all_but([*directories, *self._lately, *map(parent_of, self.followed)])

    @property
    def followed(self) -> dict[str, Cap]:
        """The directories whose logs matter."""
        logged, pairs = self.grid.hints.logged, self.tree.directories.items()
        return {at: one.cap for at, one in pairs if one.cap and (one.given or is_link(one) or one.cap in logged)}

    async def _build(self) -> None:
        """Two directories are never read at one moment, so the ends of moves are read again until neither changes."""
        rounds = 0
        while self._outdated or self._wanted or self._other_ends:
            ends, self._other_ends = self._other_ends, set()
            if ends and (rounds := rounds + 1) <= MOST_ROUNDS:
                self.want(path for identity in ends for path in self.tree.paths_of(identity))
                await self._look_at(ends)
                continue
            if unread := self.tree.build(self._wanted, self._changed, is_whole=self._is_all_outdated):
                while unread:  # Going on down spares building the tree once for each level.
                    await each(unread, self._look)
                    unread = [below for cap in unread for below in self.tree.closed_in(cap, self._wanted)]
                self._outdated = True
            else:
                self._wanted, self._changed, self._outdated, self._is_all_outdated = set(), set(), False, False
                self._follow()

    def _follow(self) -> None:
        """Colleagues may have changed anything in a shared directory whose log the bookmark does not cover."""
        for path, cap in (followed := self.followed).items():
            if self._is_resumed and cap not in self._followed_before and cap.index not in self.logs.positions:
                self.doubt_all(path)
        self._followed_before = set(followed.values())
        self.logs.follow(self._followed_before)

    async def check_lists(self, directories: set[str]) -> None:
        """Asks the grid for their lists of what to leave out, so that the next `refresh` shows those as they are."""

        async def check_name(directory: str) -> None:
            path = child_of(directory, IGNORE_FILE)
            with suppress(TenfoldError):
                if await self.holder(path).get(IGNORE_FILE) == self.entries.get(path):
                    return
            self.suspect(self.nodes[directory].identity)

        nodes = {at: self.nodes[at] for at in directories & self.nodes.keys()}
        listed = [at for at, node in nodes.items() if node.kind is Kind.DIRECTORY and not node.skip]
        lists = (self.nodes[at] for path in listed for at in self.nodes.children(path) if is_list(at))
        await asyncio.gather(each(listed, check_name), self._look_at({one.identity for one in lists if not one.skip}))

    async def _look_at(self, identities: set[str]) -> None:
        await each([self._above[identity] for identity in identities & self._above.keys()], self._look_above)
        await each(list(filter(None, map(self.tree.cap_of, identities))), self._look)

    async def _look_above(self, cap: Cap) -> None:
        """The sweep also visits the directories that lead here, and comes again to one that could not be read."""
        lost, stat = [], self._above_stats[identity_of(cap)]
        with suppress(TenfoldError):
            with suppress(NotFoundError):
                stat = await self.grid.file(cap).stat()
            found = await self._share.find([(name.holder, name.entry.name) for name in self._way_in])
            lost = lost_of(self._way_in, found)
            self._named_above = {identity_of(one.cap) for one in found if one and one.cap and one.counted}
            self._above_stats[identity_of(cap)] = stat
        if lost:
            raise ElsewhereError
        if stat.header and is_removed(Header.parse(stat.header)):
            self.suspect(identity_of(self.top))

    async def _look(self, cap: Cap) -> None:
        tree, identity, file = self.tree, identity_of(cap), self.grid.file(cap)
        revival = tree.revivals.get(identity, b"")
        before, unannounced = tree.stats.get(identity), identity in self._unannounced
        self._unannounced.discard(identity)
        tree.unchecked.discard(identity)
        try:
            if cap.directory:
                changed, listed = await self._list(cap, unannounced=unannounced)
                self._check_not_removed(cap, file.latest.header if file.latest else None)
            stat = (cap.directory and file.last_seen) or await file.stat()
            if not cap.directory and file.latest:
                await self.check_link_not_removed(cap, file.latest.header)
        except TenfoldError as error:
            if isinstance(error, DeletedError):
                self._ended.add(identity)
                if not isinstance(self.failures.get(identity), DeletedError):
                    self._note_deleted(cap)
            self.failures[identity], self._outdated = error, True
            self._changed.add(identity)
            return
        tree.revivals[identity] = file.latest.header.section(Tag.REVIVAL) if file.latest else b""
        if file.latest and (ancestors := file.latest.header.section(Tag.ANCESTORS)):
            tree.ancestors[identity] = ancestors
        if log_of(file) and cap.index not in self.logs.positions:
            self._outdated = True
            if not tree.paths_of(identity):  # All under it is about to be read, and so is it again, after its log.
                await self.logs.start(cap)
                self._stale.add(identity)
        if not cap.directory:
            changed = not before or before.last_change != stat.last_change
        elif stat.version != listed:
            stat = Stat(0, 0, listed, stat.modified_ns)  # A step has read a later version, which the sweep must find.
        if tree.stats.get(identity) is before:
            tree.stats[identity] = stat
        else:
            self._stale.add(identity)  # A step has noted a version meanwhile, and either may be the newer.
        self.nodes.changed.update(tree.paths_of(identity))  # Its time may have.
        if self.failures.pop(identity, None) or changed or tree.revivals[identity] != revival:
            self._outdated = True
            self._changed.add(identity)
        if changed and unannounced:
            self.announce(identity)

    def _check_not_removed(self, directory: Cap, header: Header | None) -> None:
        """One that has a name of its own in the tree is as present as the directory above it."""
        headers = [header] if header and identity_of(directory) not in self._named_above else []
        if directory == self.top:
            stats = (stat for identity, stat in self._above_stats.items() if identity not in self._named_above)
            headers += [Header.parse(stat.header) for stat in stats if stat.header]
        names = (entry for listed in self.tree.listings.values() for entry in listed.directories.values())
        if any(map(is_removed, headers)) and not any(entry.counted and entry.cap == directory for entry in names):
            raise RemovedError

    async def check_link_not_removed(self, file: Cap, header: Header) -> None:
        """A link goes on leading to its file in the owner's trash."""
        entries = filter(None, map(self.entries.get, self.tree.paths_of(identity_of(file))))
        is_trashed = is_removed(header) and not takes_no_notice(file, header, self.grid.peers.groups.roster)
        if not all(entry.counted for entry in entries) and (
            is_trashed or await has_moved_out(file, header.section(Tag.MOVED_OUT), self.grid.file)
        ):
            raise RemovedError

    async def follow_grants(self, paths: Iterable[str]) -> set[str]:
        """A link to what is shared by name takes that share's fresh keys, or new rights, only as a path passes it.

        Returns the identities of the directories in which one has.
        """
        holders = set()
        for path in list(paths):
            if (link := self.tree.directories.get(path) or self.entries.get(path)) and link.grant:
                with suppress(TenfoldError):
                    if (await (self._place / path).entry()).cap != link.cap:
                        holders.add(holder := self.nodes[parent_of(path)].identity)
                        self.suspect(holder)
                        self.wake()
        return holders

    def _note_deleted(self, cap: Cap) -> None:
        """Only its directory can say what has become of it."""
        pairs = self.tree.listings.items()
        self._stale.update(one for one, listed in pairs if any(cap == entry.cap for entry in listed.entries.values()))

    async def _list(self, cap: Cap, *, unannounced: bool) -> tuple[bool, str]:
        """Returns whether the entries have changed, and the version that has them."""
        tree, identity, directory = self.tree, identity_of(cap), self.grid.directory(cap)
        deleted = {what for what, error in self.failures.items() if isinstance(error, DeletedError)}
        old, entries = tree.listings.get(identity), []
        listed, version = await directory.entries_with_version()
        for entry in listed:
            if entry.cap and entry.kind is Kind.FILE and entry.state is State.NEW:
                with suppress(TenfoldError):
                    if await is_unmade(self.grid.file(entry.cap)):  # The quota has had no room for it.
                        continue
            if old and (same := old.entries.get(fold(entry.name))) == entry:
                entry = same or entry  # Its index has been worked out already.
            if not (entry.cap and identity_of(entry.cap) in deleted and entry.counted and not entry.next_cap):
                entries.append(entry)
            elif isinstance(cap, WriteCap):
                with suppress(TenfoldError):  # A device has deleted the file, and not yet removed its name.
                    await directory.remove(entry.name, seen=entry, final=True)
        if old and old.cap == cap and entries == list(old.entries.values()):
            return False, version
        tree.listings[identity], self._outdated = (new := Listed(cap, entries)), True
        paths = tree.paths_of(identity)
        had = {name_of(at): self.nodes[at].identity for path in paths for at in self.nodes.children(path)}
        has = {name: node_of(entry).identity for name, entry in new.entries.items()}
        gone = {*had.values()} - {*has.values(), ""}
        if unannounced and gone:
            # What is gone may have been moved, and nobody has said where.
            ends = {node.identity for node in self.nodes.values() if node.kind is Kind.DIRECTORY}
        else:
            sources = (parent_of(at) for one in {*has.values()} - {*had.values()} for at in tree.paths_of(one))
            ends = {self.nodes[at].identity for at in sources if at in self.nodes}
        if gone:  # One that was read just before may be receiving a stream of moves.
            ends |= {one for one, at in self._receiving.items() if at > system.now() - RECEIVING_S}
        elif ends:
            self._receiving = {one: at for one, at in self._receiving.items() if at > system.now() - RECEIVING_S}
            self._receiving[identity] = system.now()
        self._other_ends |= ends - {identity}
        return bool(old) or had != has, version
