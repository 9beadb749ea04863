"""The grid's tree, built from what has been read. It sends nothing: `remote.py` does the reading.

Only some directories are *open*, which means that their entries are at hand: those in which something is to be done,
and all above them. Under any other the tree keeps the nodes that it has, which at a start are the record's. So time and
memory go with the part of the tree that is in use.
"""

from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from functools import cached_property
from itertools import product, takewhile
from stat import S_IXUSR

from tenfold.base import system
from tenfold.base.database_files import WALS
from tenfold.client.directory.entry import Entry, Kind, mark_of
from tenfold.client.directory.names import fold
from tenfold.client.directory.unshare import ancestry
from tenfold.client.read.snapshot import Stat
from tenfold.errors import DeletedError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.sync.grid.changes import HINT_DIGITS
from tenfold.frontends.sync.grid.share import RemovedError
from tenfold.frontends.sync.leaving_out.ignoring import Rules
from tenfold.frontends.sync.trees import (
    LEFT_OUT,
    LINKED,
    TOP,
    Remote,
    Synced,
    Tree,
    child_of,
    is_unknown,
    is_within,
    name_of,
    parent_of,
    with_all_above,
)

_MOST_NAMES = 2
"""A directory has two while it is being moved. With no limit, one that holds itself would make an endless tree."""


def identity_of(cap: Cap) -> str:
    return cap.index.hex()


def node_of(entry: Entry, version: str = "", revival: bytes = b"") -> Remote:
    if not entry.cap:
        return Remote(entry.kind, entry.target.encode())
    executable = entry.kind is Kind.FILE and bool(entry.mode & S_IXUSR)
    return Remote(entry.kind, version.encode(), identity_of(entry.cap), executable, revival, is_link=not entry.counted)


def is_link(entry: Entry) -> bool:
    return entry.kind is Kind.DIRECTORY and not entry.counted


def _is_marked(entry: Entry) -> bool:
    return bool(entry.given or entry.pointers or entry.register)


class Listed:
    """One version of a directory."""

    def __init__(self, cap: Cap, entries: list[Entry]) -> None:
        self.cap = cap
        """It was read with this one, so its entries' caps are no stronger."""
        self.entries = {fold(entry.name): entry for entry in entries}
        self.directories = {name: entry for name, entry in self.entries.items() if entry.kind is Kind.DIRECTORY}
        self.has_shared_file = any(_is_marked(entry) for entry in entries if entry.kind is Kind.FILE)


class GridTree:
    """`attempted` is the paths that this device may have changed since they were synced."""

    def __init__(self, top: Cap, synced: Mapping[str, Synced], attempted: Collection[str]) -> None:
        self.top, self.synced, self.attempted = top, synced, attempted
        self.differing: Callable[[], Iterable[str]] = synced.keys
        """Gives at least the paths at which the record is unlike this tree."""
        self.file_id: Callable[[str], str] = lambda identity: mark_of(bytes.fromhex(identity))
        """See `Record.file_id`."""
        # What has been read, by identity:
        self.listings: dict[str, Listed] = {}
        self.stats: dict[str, Stat] = {}
        self.failures: dict[str, TenfoldError] = {}
        self.revivals: dict[str, bytes] = {}
        self.ancestors: dict[str, bytes] = {}
        # What is to be left out:
        self.rules = Rules()
        self.off: Mapping[str, str] = {}
        """The directories with these paths, or these identities, are not entered."""
        self.off_ids: dict[str, str] = {}
        """By identity, the `Entry.file_id` of those that have had fresh keys."""
        self.side_files: set[tuple[str, Cap | None]] = set()
        # What follows from those:
        self.nodes = Tree[Remote](on_change=self._index)
        self.entries: dict[str, Entry] = {}
        self.open: dict[str, Listed] = {}
        self.links: set[str] = set()
        """The paths of those that lead to directories, and are synced."""
        self.directories: dict[str, Entry] = {}
        """Those of the entries."""
        self.wals: dict[str, Cap] = {}
        """Those that may hold commits. They are watched, though they are never fetched."""
        self.unchecked: set[str] = set()
        """The files that are taken to be as the record has them, until they are read."""
        self._paths: dict[int, str] = {}
        """Several are joined by zero bytes."""

    def paths_of(self, start: str) -> list[str]:
        """Of what has an identity that starts so. A hint is enough."""
        paths = self._paths_at(_key_of(start)) if start else ()
        return [path for path in paths if self.nodes[path].identity.startswith(start)]

    def cap_of(self, identity: str) -> Cap | None:
        """None unless its directory is open."""
        caps = (self.entries[at].cap if at in self.entries else self.wals.get(at) for at in self.paths_of(identity))
        return next(filter(None, caps), None)

    def is_shared(self, path: str) -> bool:
        """Whether someone may have been given a cap of this directory, or of one of its files."""
        return path in self.directories and (self._has_marks(path) or is_within(path, self.links))

    def file_ids(self, paths: Iterable[str]) -> dict[str, str]:
        """For `Record.note_file_ids`."""
        entries = filter(None, map(self.entries.get, paths))
        return self.off_ids | {identity_of(one.cap): one.file_id for one in entries if one.ids and one.cap}

    def off_identity(self, old: str) -> str:
        """The one that a directory which is not entered has now."""
        heirs = (new for new, file_id in self.off_ids.items() if old and file_id == self.file_id(old))
        return next(filter(self.paths_of, heirs), old)

    def fresh_identities(self, paths: Collection[str]) -> dict[str, str]:
        """For those of the record's paths whose files have moved to fresh keys, wherever they are now."""
        heirs: dict[str, str] = {}
        for entry in filter(None, map(self.entries.get, paths)):
            if entry.ids and entry.cap and entry.counted and (first := entry.file_id) != entry.mark:
                heirs |= dict.fromkeys([*takewhile(first.__ne__, entry.was), first], identity_of(entry.cap))
        recorded = {at: self.synced[at].remote for at in paths if heirs and at in self.synced}
        gone = {at: was.identity for at, was in recorded.items() if not (was.is_link or self.paths_of(was.identity))}
        found = {at: heirs.get(self.file_id(old)) or heirs.get(mark_of(bytes.fromhex(old))) for at, old in gone.items()}
        return {at: new for at, new in found.items() if new}

    def is_heir(self, path: str, identity: str) -> bool:
        """Whether `unshare` has made this directory from the one with that identity. The top is bound only if so."""
        if not ((entry := self.directories.get(path)) and entry.cap):
            return False
        if identity and identity != identity_of(entry.cap) and (path == TOP or entry.file_id == self.file_id(identity)):
            return True
        section = self.ancestors.get(identity_of(entry.cap))
        return bool(section and ancestry.descends(section, entry.cap, bytes.fromhex(identity)))

    def leads_on(self, path: str, identity: str) -> bool:
        """The same for a link, which may also be one to a file that is shared by name."""
        entry = self.entries.get(path)
        if entry and entry.grant and entry.kind is Kind.FILE:
            return mark_of(bytes.fromhex(identity)) in entry.was or entry.mark != entry.file_id == self.file_id(
                identity
            )
        return self.is_heir(path, identity)

    @property
    def ended(self) -> set[str]:
        """The links whose targets have been deleted, unshared or moved to a trash."""
        failed = (one for one, failure in self.failures.items() if isinstance(failure, DeletedError | RemovedError))
        return {
            at for one in failed for at in self.paths_of(one) if at in self.entries and not self.entries[at].counted
        }

    def may_succeed(self, path: str, identity: str) -> bool:
        """Whether this directory is the heir of that one, or has no readers but those of the directory above."""
        return self.is_heir(path, identity) or not (path in self.links or self._has_marks(path))

    def _has_marks(self, path: str) -> bool:
        entry, listed = self.directories.get(path), self.open.get(path)
        return bool(entry and (_is_marked(entry) or (listed and listed.has_shared_file)))

    def is_closed(self, path: str) -> bool:
        node = self.nodes.get(path)
        return bool(node and node.kind is Kind.DIRECTORY and not node.skip) and path not in self.open

    def closed_in(self, directory: Cap, wanted: Container[str]) -> list[Cap]:
        """The wanted ones of its directories that are where they were, and have not been read."""
        listed, found = self.listings.get(identity := identity_of(directory)), []
        for top, (name, entry) in product(self.paths_of(identity)[:1], listed.directories.items() if listed else ()):
            if entry.cap and (path := child_of(top, name)) in wanted and self.is_closed(path):
                known = self.nodes[path].identity
                if known == identity_of(entry.cap) and known not in self.listings and known not in self.failures:
                    found.append(entry.cap)
        return found

    def build(self, wanted: Container[str], changed: Iterable[str], *, is_whole: bool) -> list[Cap]:
        """Opens the `wanted` directories, and judges the `changed` files again, or if it `is_whole` all open ones.

        If something has to be read first, it returns that, and changes nothing.
        """
        building = _Building(self, wanted, is_whole=is_whole)
        building.walk()
        for path in (path for identity in changed for path in self.paths_of(identity)):
            building.judge_again(path)
        if not building.unread:
            self._take(building)
        return building.unread

    def close_all_but(self, directories: Iterable[str]) -> None:
        failed = (parent_of(path) for identity in self.failures for path in self.paths_of(identity))
        kept = with_all_above([TOP, *directories, *failed, *map(parent_of, (*self.links, *self.wals))])
        if not (closing := self.open.keys() - kept):
            return
        for directory in closing:
            self._forget(self.nodes[directory].identity)
            del self.open[directory]
            for path in self.nodes.children(directory):
                self._forget(self.nodes[path].identity)
                self.entries.pop(path, None)
                self.directories.pop(path, None)
        self.entries, self.stats, self.revivals = dict(self.entries), dict(self.stats), dict(self.revivals)

    def _take(self, building: "_Building") -> None:
        dropped = set()
        for path in [at for top in building.gone for at in (top, *self.nodes.under(top))]:
            if node := self.nodes.pop(path, None):
                dropped.add(node.identity)
            self.entries.pop(path, None)
            self.wals.pop(path, None)
        for path, (node, entry) in building.placed.items():
            dropped.update([self.nodes[path].identity] if path in self.nodes else [])
            self.nodes[path] = node
            if self.entries.pop(path, None) is not entry or entry.kind is Kind.FILE:
                self.nodes.changed.add(path)  # Its time may have.
            if node.skip in ("", str(self.failures.get(node.identity))):
                self.entries[path] = entry
            self.wals.pop(path, None)
            if entry.cap and path.endswith(WALS) and (path, entry.cap) in self.side_files:
                self.wals[path] = entry.cap
        self.open, self.links, self.directories = building.open, building.links, building.directories
        for identity in dropped:
            if not any(at in self.entries or at in self.wals for at in self.paths_of(identity)):
                self._forget(identity)
                self.failures.pop(identity, None)

    def _forget(self, identity: str) -> None:
        self.listings.pop(identity, None)
        self.stats.pop(identity, None)
        self.revivals.pop(identity, None)
        self.ancestors.pop(identity, None)

    def _index(self, path: str, old: Remote | None, new: Remote | None) -> None:
        if old and old.identity:
            key = _key_of(old.identity)
            if others := [at for at in self._paths.pop(key).split("\0") if at != path]:
                self._paths[key] = "\0".join(others)
        if new and new.identity:
            key = _key_of(new.identity)
            self._paths[key] = "\0".join([*self._paths_at(key), path])

    def _paths_at(self, key: int) -> list[str]:
        return self._paths[key].split("\0") if key in self._paths else []


def _key_of(identity: str) -> int:
    return hash(identity[:HINT_DIGITS])


class _Building:
    """What is to change in the tree. It goes through all open directories, but only the files of changed ones."""

    def __init__(self, tree: GridTree, wanted: Container[str], *, is_whole: bool) -> None:
        self._tree, self._wanted, self._is_whole = tree, wanted, is_whole
        self.placed: dict[str, tuple[Remote, Entry]] = {}
        self.gone: list[str] = []
        self.open: dict[str, Listed] = {}
        self.links: set[str] = set()
        self.directories: dict[str, Entry] = {}
        self.unread: list[Cap] = []
        self._met: Counter[str] = Counter()
        self._closed: set[str] = set()
        self._reserved: dict[str, str] = {}
        """By identity, the links under which directories are synced. A link to one above must not take them over."""

    def walk(self) -> None:
        tree, waiting = self._tree, [(TOP, Entry.for_cap("", self._tree.top, owned=True))]
        for path, entry in _links_last(waiting, tree.synced):
            node = node_of(entry)
            if skipped := self._skipped(path, entry) or self._unenterable(path, entry, node.identity):
                self._place(path, skipped, entry)
            elif (
                (listed := tree.listings.get(node.identity))
                and listed.cap != entry.cap
                and entry.cap
                and self._met[node.identity] == 1
            ):
                self.unread.append(entry.cap)  # A stronger or weaker link leads here now.
            elif listed:
                self.placed[path] = node_of(entry, revival=tree.revivals.get(node.identity, b"")), entry
                self._enter(path, listed)
                waiting += [(child_of(path, name), below) for name, below in listed.directories.items()]
                self._reserve(path, listed)
            elif (
                (old := tree.nodes.get(path))
                and (old.identity, old.skip) == (node.identity, "")
                and path not in self._wanted
            ):
                self.placed[path] = old, entry
                self._closed.add(path)
            elif entry.cap:
                self.unread.append(entry.cap)

    def _reserve(self, directory: str, listed: Listed) -> None:
        for name, entry in listed.directories.items():
            was = self._tree.synced.get(path := child_of(directory, name)) if is_link(entry) else None
            if was and was.remote.identity == node_of(entry).identity:
                self._reserved.setdefault(was.remote.identity, path)

    def judge_again(self, path: str) -> None:
        entry = listed.entries.get(name_of(path)) if (listed := self.open.get(parent_of(path))) else None
        if entry and entry.kind is not Kind.DIRECTORY and path not in self.placed:
            self._place_file(path, entry)

    def _enter(self, directory: str, listed: Listed) -> None:
        self.open[directory], before = listed, self._tree.open.get(directory)
        if listed is not before or self._is_whole:
            self.gone += (at for at in self._tree.nodes.children(directory) if name_of(at) not in listed.entries)
            for name, entry in listed.entries.items():
                is_as_before = before and not self._is_whole and before.entries.get(name) == entry
                if entry.kind is not Kind.DIRECTORY and not is_as_before:
                    self._place_file(child_of(directory, name), entry)

    def _place(self, path: str, node: Remote, entry: Entry) -> None:
        """For one that has nothing under it."""
        self.placed[path] = node, entry
        self.gone += self._tree.nodes.children(path)

    def _skipped(self, path: str, entry: Entry) -> Remote | None:
        tree, identity, is_directory = self._tree, node_of(entry).identity, entry.kind is Kind.DIRECTORY
        if path == TOP:
            return None
        is_off = is_directory and (path in tree.off or identity in tree.off.values())
        if (
            is_directory
            and entry.ids
            and (is_off or entry.file_id in map(tree.file_id, filter(None, tree.off.values())))
        ):
            is_off, tree.off_ids[identity] = True, entry.file_id
        if is_off or (path, entry.cap) in tree.side_files or tree.rules.leaves_out(path, is_directory):
            return Remote(entry.kind, identity=identity, skip=LEFT_OUT)
        if fault := system.fault_in_name(entry.name):
            return Remote(entry.kind, skip=f"the grid has it, but it cannot be a name here: {fault}")
        return None

    def _unenterable(self, path: str, entry: Entry, identity: str) -> Remote | None:
        if is_link(entry) or (self.links and is_within(path, self.links)):
            others = (parent_of(at) for at in self._tree.paths_of(identity) if at != path)
            is_taken = self._met[identity] or self._reserved.get(identity, path) != path
            if is_taken or any(is_within(at, self._closed) for at in others):
                return Remote(entry.kind, skip=LINKED)
        self.directories[path] = entry
        self.links.update([path] * is_link(entry))
        self._met[identity] += 1
        if failure := self._tree.failures.get(identity):
            return Remote(entry.kind, identity=identity, skip=str(failure))
        if self._met[identity] > _MOST_NAMES:
            return Remote(entry.kind, identity=identity, skip="this directory has too many other names")
        return None

    def _place_file(self, path: str, entry: Entry) -> None:
        tree, node = self._tree, node_of(entry)
        is_unread = node.identity not in tree.stats and node.identity not in tree.failures
        if skipped := self._skipped(path, entry):
            node, is_needed = skipped, path.endswith(WALS) and (path, entry.cap) in tree.side_files
        else:
            is_needed = node.identity in self._attempted
        if entry.cap and is_unread and is_needed:
            self.unread.append(entry.cap)
        elif not skipped and (failure := tree.failures.get(node.identity)):
            node = Remote(entry.kind, identity=node.identity, skip=str(failure))
        elif not skipped and entry.cap:
            node = self._file_node(path, node.identity, entry)
        self._place(path, node, entry)

    def _file_node(self, path: str, identity: str, entry: Entry) -> Remote:
        """A file that was synced, under any name, is taken to be unchanged until checked. A new one needs no check."""
        tree = self._tree
        if identity not in tree.stats:
            was = next((node for at in tree.paths_of(identity) if not (node := tree.nodes[at]).skip), None)
            if not was:
                synced = tree.synced.get(path)
                was = synced.remote if synced and synced.remote.identity == identity else self._recorded.get(identity)
                tree.unchecked.update([identity] if was else [])
            if not (was and was.content):
                return node_of(entry, revival=was.revival if was else b"")
            tree.stats[identity] = Stat(0, 0, "" if is_unknown(was.content) else was.content.decode())
            tree.revivals.update({identity: was.revival} if was.revival else {})
        node = node_of(entry, tree.stats[identity].last_change, tree.revivals.get(identity, b""))
        return synced.remote if (synced := tree.synced.get(path)) and synced.remote == node else node  # One object.

    @cached_property
    def _recorded(self) -> dict[str, Remote]:
        found = filter(None, map(self._tree.synced.get, self._tree.differing()))
        return {was.remote.identity: was.remote for was in found}

    @cached_property
    def _attempted(self) -> set[str]:
        return {was.remote.identity for was in filter(None, map(self._tree.synced.get, self._tree.attempted))}


def _links_last(waiting: list[tuple[str, Entry]], synced: Container[str]) -> Iterator[tuple[str, Entry]]:
    """Empties a list that the caller adds to. So a directory is met by its own name first, or else a synced link's."""
    links: list[tuple[str, Entry]] = []
    while waiting or links:
        level, waiting[:] = waiting[:], []
        links += (pair for pair in level if is_link(pair[1]))
        yield from (pair for pair in level if not is_link(pair[1]))
        if links and not waiting:
            links.sort(key=lambda pair: (pair[0] not in synced, pair[0]))
            yield links.pop(0)
