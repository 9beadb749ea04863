"""The grid's tree: each directory's entries and each file's version, read again only when there is reason to."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable, Collection, Container, Iterator, Mapping
from contextlib import contextmanager, suppress
from stat import S_IXUSR

from tenfold.base import system
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.leaving import share_left, still_shared
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.register import Register
from tenfold.client.read.snapshot import Stat
from tenfold.errors import DeletedError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.frontends.sides import Side, side_of
from tenfold.frontends.sync.changes import HINT_DIGITS, ChangeLogs, log_of
from tenfold.frontends.sync.content import ChangedError
from tenfold.frontends.sync.ignoring import IGNORE_FILE, Rules, is_list
from tenfold.frontends.sync.share import ElsewhereError, Name, Share, lost_of, names_on
from tenfold.frontends.sync.trees import (
    LEFT_OUT,
    LINKED,
    TOP,
    UNKNOWN,
    Remote,
    Synced,
    above,
    child_of,
    is_within,
    name_of,
    parent_of,
)

FILES_AT_ONCE = 256
"""So many are checked between two plans, so that checking a large tree holds up no change."""
_MOST_NAMES = 2
"""A directory has two while it is being moved. With no limit, one that holds itself would make an endless tree."""


class OutdatedError(ChangedError):
    """The step cannot tell what to do before the next plan has looked at the grid again. It has not failed."""


def identity_of(cap: Cap) -> str:
    return cap.index.hex()


def node_of(entry: Entry, version: str = "", revival: bytes = b"") -> Remote:
    if not entry.cap:
        return Remote(entry.kind, entry.target.encode())
    executable = entry.kind is Kind.FILE and bool(entry.mode & S_IXUSR)
    return Remote(entry.kind, version.encode(), identity_of(entry.cap), executable, revival)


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
        self._above = {identity_of(name.holder): name.holder for name in self._way_in}
        self._side_files: set[tuple[str, Cap | None]] = set()
        self._wals: dict[str, str] = {}
        """By identity, the paths of those that may hold commits. They are watched, though they are never fetched."""
        self.logs = ChangeLogs(grid, self.top, self._on_hints)
        self.wake: Callable[[], None] = lambda: None
        """Is called when a log has brought news."""
        self._trail, grid.hints.is_automatic = trail, False
        self._paths: dict[str, str] = {}
        self._revivals: dict[str, bytes] = {}
        self.nodes: dict[str, Remote] = {}
        self.entries: dict[str, Entry] = {}
        self.shared: set[str] = set()
        """The directories that, or one of whose files, have had their caps asked for, or may have other names."""
        self.links: set[str] = set()
        """The paths of those that lead to directories, and are synced."""
        self._off: Mapping[str, str] = {}
        self.caps: dict[str, Cap] = {}
        """By identity, as are the next two."""
        self.stats = dict.fromkeys(self._above, Stat(0, 0, ""))
        self.failures: dict[str, TenfoldError] = {}
        self._synced, self._attempted = synced, attempted
        self._listings: dict[str, list[Entry]] = {}
        self._deleted: set[str] = set()
        """Found so since the tree was last built."""
        self._stale: set[str] = set()
        self._unchecked: set[str] = set()
        """Files that are less likely to have changed than the stale ones."""
        self._hints: set[str] = set()
        self._unannounced: set[str] = set()
        self._moved_out: dict[str, str] = {}
        """By identity, the shared directory that this device has moved it out of."""
        self._links_sought: dict[Cap, str] = {}
        """By register, its version when all directories were last read for its file's names."""
        self._rules: Rules | None = None
        self._outdated = True

    # ---- Reasons to look ----

    @property
    def is_current(self) -> bool:
        return not (self._stale or self._unchecked or self._hints or self._outdated)

    @property
    def unchecked(self) -> int:
        return len(self._unchecked)

    def suspect(self, identity: str, *, unannounced: bool = False) -> None:
        self._stale.add(identity)
        if unannounced:
            self._unannounced.add(identity)

    def leave_off(self, off: Mapping[str, str]) -> None:
        """The directories with these paths, or these identities, are not entered."""
        self._outdated |= off != self._off
        self._off = off

    def _on_hints(self, directory: Cap, hints: set[str] | None) -> None:
        self.take_hints(hints)
        self.wake()

    def take_hints(self, hints: set[str] | None) -> None:
        if hints is None:
            self._stale.update(self._listings)
            self._unchecked.update(self.stats.keys() - self._listings.keys())
        else:
            self._hints |= hints

    def note(self, identity: str, stat: Stat, revival: bytes = b"") -> None:
        """A step has read or saved this version."""
        self.stats[identity], self._revivals[identity] = stat, revival
        self._outdated = True

    # ---- For steps ----

    def announce(self, identity: str) -> None:
        """Tells every folder that has this file or directory, also those that sync a directory above or below."""
        path = self._paths.get(identity, TOP)
        around = (self.entries[at].cap for at in (path, *above(path)) if at in self.entries)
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
                self._stale.update(self._listings)
                raise OutdatedError

    def has_shared_within(self, top: str) -> bool:
        return any(is_within(path, [top]) for path in self.shared)

    def note_move(self, path: str, to: str, identity: str) -> None:
        source, target = ([*above(end)][::-1] for end in (path, to))
        if depth := share_left(*([self.entries[at] for at in way if at in self.entries] for way in (source, target))):
            self._moved_out[identity] = source[depth]

    @property
    def warnings(self) -> list[str]:
        """One ends when `unshare` has given the file another identity, or it is back in the shared directory."""
        moved = [(share, self._paths[one]) for one, share in self._moved_out.items() if one in self._paths]
        return [
            still_shared(*(str(self._place / at) for at in ends)) for ends in moved if ends[0] not in above(ends[1])
        ]

    def leave_out(self, path: str, entry: Entry) -> None:
        """It has turned out to be an SQLite side file."""
        self._side_files.add((path, entry.cap))
        self._outdated = True

    @property
    def lacking_commits(self) -> dict[str, Side | None]:
        """The databases whose logs on the grid hold commits, and the side to which each is known to belong."""
        filled = (path for one, path in self._wals.items() if one in self.stats and self.stats[one].size)
        databases = (database for path in filled if (database := path.removesuffix("-wal")) in self.entries)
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
        identity = identity_of(entry.cap) if entry.cap else None
        paths = (at for at, node in self.nodes.items() if at and node.identity == identity)
        counted = (at for at in paths if self.entries.get(at, entry).counted)
        return {(self.nodes[parent_of(at)].identity, name_of(at)): at for at in counted}

    def time_of(self, path: str) -> int | None:
        """None until it has been read."""
        stat = self.stats.get((node := self.nodes[path]).identity)
        if not (stat and stat.header) or (node.kind is Kind.FILE and stat.last_change != node.content.decode()):
            return None
        return self.entries[path].modified_ns(stat)

    def spelling(self, path: str) -> str:
        return self.entries[path].name if path in self.entries else name_of(path)

    # ---- Looking ----

    async def refresh(self, rules: Rules) -> None:
        """The tree changes only at the very end, so the steps that run meanwhile see the one that was planned on."""
        if self._hints:
            self._stale.update(identity for identity in self.caps if identity[:HINT_DIGITS] in self._hints)
            self._hints = set()
        due = self._stale | set(itertools.islice(self._unchecked, FILES_AT_ONCE))
        self._stale, self._unchecked = set(), self._unchecked - due
        # A directory that has changed with no word from another folder may have been moved out, and be private by now.
        found = [self._paths[one] for one in due & self._unannounced & self._listings.keys() & self._paths.keys()]
        await self._look_at(due)
        holders = {self.nodes[at].identity for path in found for at in above(path)}
        self._unannounced |= holders
        await self._look_at(holders | self._above.keys() if found else set())
        if rules is not self._rules or self._outdated:
            self._rules = rules
            while unlisted := self._build(rules):
                await each(unlisted, self._look)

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
        lists = (node for at, node in self.nodes.items() if is_list(at) and parent_of(at) in directories)
        await asyncio.gather(each(listed, check_name), self._look_at({one.identity for one in lists if not one.skip}))

    async def _look_at(self, identities: set[str]) -> None:
        await each([self._above[identity] for identity in identities & self._above.keys()], self._look_above)
        await each([self.caps[identity] for identity in identities & self._paths.keys() if identity], self._look)

    async def _look_above(self, cap: Cap) -> None:
        """The sweep also visits the directories that lead here, and comes again to one that could not be read."""
        lost, stat = [], self.stats[identity_of(cap)]
        with suppress(TenfoldError):
            with suppress(NotFoundError):
                stat = await self.grid.file(cap).stat()
            lost = await self._share.lost(self._way_in)
            self.stats[identity_of(cap)] = stat
        if lost:
            raise ElsewhereError

    async def _look(self, cap: Cap) -> None:
        identity, file = identity_of(cap), self.grid.file(cap)
        revival = self._revivals.get(identity, b"")
        before, unannounced = self.stats.get(identity), identity in self._unannounced
        self._unannounced.discard(identity)
        try:
            if cap.directory:
                changed, listed = await self._list(cap, unannounced=unannounced)
            stat = (cap.directory and file.last_seen) or await file.stat()
        except TenfoldError as error:
            if isinstance(error, DeletedError) and not isinstance(self.failures.get(identity), DeletedError):
                self._deleted.add(identity)
            self.failures[identity], self._outdated = error, True
            return
        self._revivals[identity] = file.latest.header.section(Tag.REVIVAL) if file.latest else b""
        if log_of(file) and cap.index not in self.logs.positions:
            self._outdated = True
            if not before:  # All under it is about to be read, and so is it again, after its log.
                await self.logs.start(cap)
                self._stale.add(identity)
        if not cap.directory:
            changed = not before or before.last_change != stat.last_change
        elif stat.version != listed:
            stat = Stat(0, 0, listed, stat.modified_ns)  # A step has read a later version, which the sweep must find.
        if self.stats.get(identity) is before:
            self.stats[identity] = stat
        else:
            self._stale.add(identity)  # A step has noted a version meanwhile, and either may be the newer.
        if self.failures.pop(identity, None) or changed or self._revivals[identity] != revival:
            self._outdated = True
        if changed and unannounced:
            self.announce(identity)

    async def _list(self, cap: Cap, *, unannounced: bool) -> tuple[bool, str]:
        """Returns whether the entries have changed, and the version that has them."""
        identity, directory = identity_of(cap), self.grid.directory(cap)
        deleted = {what for what, error in self.failures.items() if isinstance(error, DeletedError)}
        old, entries = self._listings.get(identity), []
        listed, version = await directory.entries_with_version()
        for entry in listed:
            if not (entry.cap and identity_of(entry.cap) in deleted and entry.counted and not entry.next_cap):
                entries.append(entry)
            elif isinstance(cap, WriteCap):
                with suppress(TenfoldError):  # A device has deleted the file, and not yet removed its name.
                    await directory.remove(entry.name, seen=entry, final=True)
        if unannounced and {entry.cap for entry in old or ()} - {entry.cap for entry in entries}:
            # What is gone may have been moved, and nobody has said where.
            others = [self.caps[other] for other in self._listings if other != identity and other in self.caps]
            await each(others, self._look)
        self._listings[identity] = entries
        return entries != old, version

    def _build(self, rules: Rules) -> list[Cap]:
        """Returns the directories and files that have to be looked at first, if there are any."""
        nodes: dict[str, Remote] = {}
        entries, caps, unlisted = {}, dict(self._above), []
        entered: Counter[str] = Counter()
        logs: dict[str, str] = {}
        known = {was.remote.identity: was.remote for was in self._synced.values()}
        attempted = {self._synced[path].remote.identity for path in self._attempted if path in self._synced}
        waiting = [(TOP, Entry.for_cap("", self.top, owned=True))]
        links: set[str] = set()
        for path, entry in _links_last(waiting, self._synced):
            identity = identity_of(entry.cap) if entry.cap else ""
            if path and entry.kind is Kind.DIRECTORY and (path in self._off or identity in self._off.values()):
                nodes[path] = Remote(entry.kind, identity=identity, skip=LEFT_OUT)
                continue
            if identity in self._deleted and path != TOP:
                self._stale.add(nodes[parent_of(path)].identity)  # Only the directory can say what has become of it.
            if skip := LEFT_OUT if (path, entry.cap) in self._side_files else _reason_to_skip(path, entry, rules):
                nodes[path] = Remote(entry.kind, identity=identity if skip == LEFT_OUT else "", skip=skip)
                if entry.cap and path.endswith("-wal") and (path, entry.cap) in self._side_files:
                    caps[identity], logs[identity] = entry.cap, path
                    unlisted += [entry.cap] * (identity not in self.stats and identity not in self.failures)
                continue
            if entry.kind is Kind.DIRECTORY and identity in caps and (_is_link(entry) or is_within(path, links)):
                nodes[path] = Remote(entry.kind, skip=LINKED)
                continue
            entries[path] = entry
            links.update([path] * _is_link(entry))
            if identity in self.failures:
                nodes[path] = Remote(entry.kind, identity=identity, skip=str(self.failures[identity]))
            elif entry.kind is Kind.FILE and (identity in self.stats or identity not in attempted):
                nodes[path] = self._file_node(path, identity, entry, known.get(identity))
            elif entry.kind is Kind.SYMLINK:
                nodes[path] = node_of(entry)
            elif entered[identity] >= _MOST_NAMES:
                nodes[path] = Remote(entry.kind, identity=identity, skip="this directory has too many other names")
            elif identity in self._listings:
                entered[identity] += 1
                nodes[path] = node_of(entry, revival=self._revivals[identity])
                waiting += [(child_of(path, fold(below.name)), below) for below in self._listings[identity]]
            elif entry.cap:
                unlisted.append(entry.cap)
            if entry.cap:
                caps[identity] = entry.cap
        if not unlisted:
            self.nodes, self.entries, self.caps, self._outdated = nodes, entries, caps, False
            self._paths = {node.identity: path for path, node in nodes.items() if node.skip != LEFT_OUT} | logs
            self._wals = logs
            marked = (path for path, entry in entries.items() if entry.given or entry.pointers or entry.register)
            self.shared = {path if entries[path].kind is Kind.DIRECTORY else parent_of(path) for path in marked}
            self.shared |= {
                at for at, entry in entries.items() if entry.kind is Kind.DIRECTORY and is_within(at, links)
            }
            self.links = links
            directories = ((one, one.cap) for one in entries.values() if one.cap and one.kind is Kind.DIRECTORY)
            logged = self.grid.hints.logged
            self.logs.follow({cap for one, cap in directories if one.given or _is_link(one) or cap in logged})
            self._deleted.clear()
            for table in self._listings, self.stats, self.failures, self._revivals:
                for identity in table.keys() - caps.keys():
                    del table[identity]
        return unlisted

    def _file_node(self, path: str, identity: str, entry: Entry, anywhere: Remote | None) -> Remote:
        """A file that was synced, under any name, is taken to be unchanged until checked. A new one needs no check."""
        synced = self._synced.get(path)
        was = synced.remote if synced and synced.remote.identity == identity else anywhere
        if was and identity not in self.stats:
            self.stats[identity] = Stat(0, 0, "" if was.content == UNKNOWN else was.content.decode())
            self._unchecked.add(identity)
        version = self.stats[identity].last_change if identity in self.stats else ""
        return node_of(entry, version, self._revivals.get(identity, was.revival if was else b""))


def _is_link(entry: Entry) -> bool:
    return entry.kind is Kind.DIRECTORY and not entry.counted


def _links_last(waiting: list[tuple[str, Entry]], synced: Container[str]) -> Iterator[tuple[str, Entry]]:
    """Empties a list that the caller adds to. So a directory is met by its own name first, or else a synced link's."""
    links: list[tuple[str, Entry]] = []
    while waiting or links:
        level, waiting[:] = waiting[:], []
        links += (pair for pair in level if _is_link(pair[1]))
        yield from (pair for pair in level if not _is_link(pair[1]))
        if links and not waiting:
            links.sort(key=lambda pair: (pair[0] not in synced, pair[0]))
            yield links.pop(0)


def _reason_to_skip(path: str, entry: Entry, rules: Rules) -> str:
    if path == TOP:
        return ""
    if rules.leaves_out(path, entry.kind is Kind.DIRECTORY):
        return LEFT_OUT
    if fault := system.fault_in_name(entry.name):
        return f"the grid has it, but it cannot be a name here: {fault}"
    return ""
