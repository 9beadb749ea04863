"""The local tree. A scan reads only the files whose stamps have changed, and never follows a symlink."""

import os
import stat
import time
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.names import clean_name, fold
from tenfold.client.local.source import check_size
from tenfold.errors import BadInputError
from tenfold.frontends.sync.disk import databases, fingerprint
from tenfold.frontends.sync.disk.content import digest_of, stamp_of
from tenfold.frontends.sync.disk.system import identity_of, is_open_for_writing, keeps_births
from tenfold.frontends.sync.disk.watching import Watcher
from tenfold.frontends.sync.leaving_out.codes import check_no_secret
from tenfold.frontends.sync.leaving_out.displaced import Displaced
from tenfold.frontends.sync.leaving_out.exclusions import INNER, LAST_COPY, PRIVATE, Exclusions, Spare
from tenfold.frontends.sync.leaving_out.ignoring import (
    CONFLICT,
    IGNORE_FILE,
    OWN_FOLDER,
    Rules,
    has_own_record,
    is_list,
    read_lists,
)
from tenfold.frontends.sync.trees import (
    ENDED,
    LEFT_OUT,
    OTHER_DISK,
    TOP,
    TWINS,
    Local,
    Synced,
    Tree,
    above,
    child_of,
    footing_of,
    is_within,
    name_of,
    parent_of,
)

SETTLED_NS = 3 * 10**9
"""Two writes this close may get one timestamp. FAT's are 2 s apart."""
MAPPED_NS = 120 * 10**9
"""Writes to a memory map leave the stamp alone until its pages have been written back, which takes less than this."""
_TICK_S = 0.02
"""The clock that gives files their times may be this far behind."""
_JUNCTION = 0xA0000003
"""How Windows marks a directory that leads elsewhere."""
_KINDS = {stat.S_IFREG: Kind.FILE, stat.S_IFDIR: Kind.DIRECTORY, stat.S_IFLNK: Kind.SYMLINK}


class _Names:
    """Those of one directory, in their form NFC. Few are spelled otherwise on the disk."""

    def __init__(self, spellings: Mapping[str, str]) -> None:
        self._joined = "/".join(spellings)
        self._odd = {name: spelling for name, spelling in spellings.items() if name != spelling}

    def __iter__(self) -> Iterator[str]:
        return filter(None, self._joined.split("/"))

    def spelling(self, name: str) -> str:
        return self._odd.get(name, name)


_NO_NAMES = _Names({})


class LocalTree:
    """`private` is the device's own folder, whose keys must never be synced.

    Unless it `trusts_record`, it reads each file once even if that has the stamp with which it was synced.
    """

    def __init__(
        self,
        top: Path,
        synced: Mapping[str, Synced],
        private: Path | None = None,
        is_being_written: Callable[[str], bool | None] = is_open_for_writing,
        watcher: Watcher | None = None,
        *,
        trusts_record: bool = True,
        spare: Spare | None = None,
    ) -> None:
        self.top, self._is_being_written = top, is_being_written
        self.nodes = Tree[Local](on_change=self._count)
        self.files = self.fingerprint = 0
        self.conflicts: set[str] = set()
        self.exclusions = Exclusions(top, synced, self._has_unseen, spare)
        self.off: Collection[str] = ()
        """The skipped directories that are not, or no longer, in the record."""
        self.stranded: dict[str, list[str]] = {}
        """By each of those that is on the disk, its files that no list leaves out."""
        self.allowed_codes: Container[str] = ()
        """The paths that may be sent though they hold a recovery code or keys."""
        self.scanned_s = 0.0
        """When the last full scan began."""
        self._watcher = watcher or Watcher(top)
        self.files_read = 0
        self._synced = synced
        self._private = {os.path.realpath(private)} if private else set()
        """The places where it has been."""
        self._private_inode = os.stat(private) if private else None
        self.displaced = Displaced(synced, self.nodes, self.on_disk, self._private)
        self.displaced.may_have_moved = self._watcher.may_have_moved
        self.open_files: set[str] = set()
        """The paths of those that were open for writing, or may have been, when they were last read."""
        self.directory_times: dict[str, tuple[int, int]] = {}
        """The mtime and ctime of each directory, when it was last listed."""
        self._trusts_record = trusts_record
        self._written: Container[str] = ()
        self._names: dict[str, _Names] = {}
        """For each directory that was entered."""
        self._device = 0

    @property
    def rules(self) -> Rules:
        return self.exclusions.rules

    def _count(self, path: str, old: Local | None, new: Local | None) -> None:
        for node, sign in (old, -1), (new, 1):
            if node and not node.skip:
                self.files += sign * (node.kind is Kind.FILE)
                self.fingerprint += sign * fingerprint.of_one(path, node.stamp, node.content)
        if new and new.skip != LEFT_OUT and CONFLICT.search(path):
            self.conflicts.add(path)
        elif old:
            self.conflicts.discard(path)

    def on_disk(self, path: str) -> str:
        steps = [(parent_of(at), name_of(at)) for at in (path, *above(path)) if at]
        return os.path.join(self.top, *(self._names.get(at, _NO_NAMES).spelling(name) for at, name in steps[::-1]))

    def kind_now(self, path: str) -> Kind | None:
        """What has exactly this name, also on a disk that ignores case."""
        with suppress(FileNotFoundError, NotADirectoryError):
            found = os.lstat(place := self.on_disk(path))
            behind_symlink = any(os.path.islink(self.on_disk(at)) for at in above(path) if at)
            if not behind_symlink and name_of(path) in map(fold, os.listdir(os.path.dirname(place))):
                return _KINDS.get(stat.S_IFMT(found.st_mode))
        return None

    def replaced_above(self, path: str) -> str | None:
        """The highest directory on the way that is not the one that was scanned, as after an unmount or `ln -s`."""
        place = os.fspath(self.top)
        for at in reversed([*above(path)][:-1]):
            if not ((node := self.nodes.get(at)) and node.kind is Kind.DIRECTORY):
                break
            place = os.path.join(place, self._names.get(parent_of(at), _NO_NAMES).spelling(name_of(at)))
            with suppress(OSError):
                found = os.lstat(place)
                now, was = identity_of(place, found), node.identity
                same = now == was or (footing_of(now) == footing_of(was) and not keeps_births(place))
                if same and stat.S_ISDIR(found.st_mode):
                    continue
            return at
        return None

    def is_being_written(self, place: str) -> bool | None:
        """Asking takes a lease, which fails an `open` with `O_NONBLOCK`. So notices tell of a file that is in use.

        They may miss a second writer. That is good enough to send a file, but not to replace one or call it settled.
        """
        told = self._watcher.is_being_written(place)
        return self._is_being_written(place) if told is None else told

    def gone_by_s(self, path: str) -> float:
        """A missing name went no later than the last change to the nearest directory that is left."""
        times = next(filter(None, map(self.directory_times.get, above(path))), None)
        return min(time.time(), max(times) / 1e9 + _TICK_S) if times else time.time()

    def is_checkout(self, has_new_files: bool) -> bool:
        """Whether the folder is a repository that has changed its branch. Git writes `HEAD` after all other files."""
        with suppress(OSError):
            return os.stat(self.top / ".git/HEAD").st_mtime_ns >= os.stat(self.top).st_mtime_ns or has_new_files
        return False

    def check_movable(self, place: str) -> None:
        """The device would lose its own folder."""
        if any(Path(at).is_relative_to(place) and os.path.exists(at) for at in self._private):
            raise BadInputError("it holds this device's own folder, and so keeps its name here")

    def scan(self, paths: Iterable[str], written: Container[str] = ()) -> None:
        """Looks again at these paths and all under them. Files that were `written` are read whatever their stamps say.

        Raises `UnwritableError` if what is left out is not noted.
        """
        self._written = written
        began_s, wanted = time.time(), set(map(self._first_unknown, paths)) if self._names else {TOP}
        left = set(self._watcher.left)
        self.displaced.hide()
        try:
            self._scan(wanted := {TOP} if self._begin(wanted) else wanted)
            while self._begin(wanted):  # A line may have been added for something that the scan then came upon.
                self._scan(wanted := {TOP})
            self._scan(self.exclusions.keep_out_copies(self.nodes))
        except OSError as error:
            self._skip(TOP, _unreadable(error))
        self.exclusions.forget_lists(set(filter(self._is_gone, self.rules.by_directory.keys() - self._names.keys())))
        self.exclusions.end(self.nodes)
        for path in list(self._watcher.renames) if TOP in wanted else ():
            if not os.path.lexists(self.on_disk(path)):
                self._watcher.renames.pop(path, None)
        self.displaced.kept_out = self.rules.kept
        hideouts = self.displaced.show(self.exclusions.hideouts, self.exclusions.given_up, afresh=TOP in wanted)
        self.exclusions.keep_hideouts(hideouts)
        self._watcher.left -= {path for path in left if is_within(path, wanted)}
        off = (at for at in self.off if (node := self.nodes.get(at)) and node.kind is Kind.DIRECTORY)
        known = {at: files for at, files in self.stranded.items() if not is_within(at, wanted)}
        self.stranded = {at: known[at] if at in known else sorted(self._stranded_in(at)) for at in off}
        if TOP in wanted:
            self.scanned_s = began_s
            self._watcher.scanned_all()
        self.exclusions.save()

    def has_new_list_above(self, path: str) -> bool:
        """Since the last scan."""
        known = self.rules.by_directory
        return any(read_lists(at, self.on_disk(at), self._list_names(at)) != known.get(at, {}) for at in above(path))

    def is_synced_folder(self, path: str) -> bool:
        return has_own_record(self.on_disk(path))

    def _stranded_in(self, top: str) -> Iterator[str]:
        """A program may save into a skipped directory for as long as anything keeps that on the disk."""
        waiting = [(top, self.on_disk(top))]
        for directory, place in waiting:
            if has_own_record(place) or place in self._private:
                continue
            self._watcher.enter(directory, place)
            try:
                with suppress(FileNotFoundError), os.scandir(place) as entries:
                    for entry in entries:
                        path, is_directory = child_of(directory, fold(entry.name)), entry.is_dir(follow_symlinks=False)
                        if self.rules.rule_for(path, is_directory) or databases.is_companion(entry.path):
                            continue
                        if is_directory and not self.rules.leaves_out(path, is_directory):
                            waiting.append((path, entry.path))
                        else:
                            yield path
            except OSError:
                yield directory

    def _list_names(self, directory: str) -> set[str]:
        return {IGNORE_FILE, *map(name_of, self.rules.by_directory.get(directory, ()))}

    def _begin(self, wanted: set[str]) -> bool:
        """Reads the lists above the paths that are to be scanned. The scan reads those at and under them."""
        self.exclusions.read_lists(TOP, str(self.top), os.listdir(self.top))
        for directory in {at for path in wanted for at in above(path) if at}:
            self.exclusions.read_lists(directory, self.on_disk(directory), self._list_names(directory))
        return self.exclusions.begin()

    def _is_gone(self, directory: str) -> bool:
        """Of one that was not entered: whether it is missing or left out, and not merely out of reach."""
        nearest = next(filter(None, map(self.nodes.get, (directory, *above(directory)))))
        return nearest.skip in ("", LEFT_OUT)

    def _has_unseen(self) -> bool:
        """A file that has a problem has still been judged, if it has an identity."""
        failed = (node for node in self.nodes.values() if node.skip not in ("", LEFT_OUT, OTHER_DISK))
        return any(node.kind is Kind.DIRECTORY or not node.identity for node in failed)

    def _scan(self, wanted: set[str]) -> None:
        if TOP in wanted:
            with suppress(OSError):  # Listing it then fails too.
                self._device = os.stat(self.top).st_dev
            self.nodes[TOP] = Local(Kind.DIRECTORY)
            return self._enter(TOP, None)
        by_parent: dict[str, set[str]] = {}
        for path in wanted:
            if not is_within(parent := parent_of(path), wanted):
                by_parent.setdefault(parent, set()).add(name_of(path))
        for parent, names in sorted(by_parent.items()):
            if parent in self._names:
                self._enter(parent, names)

    def _first_unknown(self, path: str) -> str:
        path = next((at for at in (path, *above(path)) if parent_of(at) in self._names), TOP)
        return self.replaced_above(path) or path

    def _enter(self, top: str, only: set[str] | None) -> None:
        """Names always come from a listing. Asking for one by name would find `Notes` under `notes` on some disks."""
        waiting = [(top, only)]
        while waiting:
            directory, only = waiting.pop()
            self._watcher.enter(directory, place := self.on_disk(directory))
            try:
                listed, found = os.listdir(place), os.lstat(place)
            except OSError as error:
                self._skip(directory, _unreadable(error))
                continue
            if directory and OWN_FOLDER in listed and self.is_synced_folder(directory):
                self._skip(directory, LEFT_OUT)
                self.exclusions.keep_out(directory, self.nodes[directory].identity, self.nodes, INNER)
                continue
            self.exclusions.read_lists(directory, place, listed)
            if self.directory_times.get(directory) != (times := (found.st_mtime_ns, found.st_ctime_ns)):
                self.directory_times[directory] = times
                self.nodes.changed.add(directory)
            names, twins = {}, set()
            for spelling in listed:
                if (name := fold(spelling)) in names:
                    twins.add(name)
                names[name] = spelling
            old, self._names[directory] = self._names.get(directory, _NO_NAMES), _Names(names)
            for name in {*old} - names.keys():
                self._drop(child_of(directory, name))
            for name, spelling in names.items():
                path = child_of(directory, name)
                if only is not None and name not in only and path in self.nodes:
                    continue
                node = self._look(path, os.path.join(place, spelling))
                if name in twins and not (node and node.skip):
                    node = Local(Kind.FILE, skip=TWINS)
                if node and node.kind is Kind.DIRECTORY and not node.skip:
                    waiting.append((path, None))
                elif path in self._names or not node:
                    self._drop(path)
                if node:
                    self.nodes[path] = node

    def _look(self, path: str, place: str) -> Local | None:
        kind, identity = Kind.FILE, ""
        try:
            found = os.lstat(place)
            if (mode := stat.S_IFMT(found.st_mode)) not in _KINDS:
                return Local(kind, skip=LEFT_OUT)  # A socket, pipe or device has no content.
            kind = _KINDS[mode]
            if kind is Kind.FILE and not databases.stays_synced(path, self._synced) and databases.is_companion(place):
                return Local(kind, skip=LEFT_OUT)
            if kind is Kind.DIRECTORY and self._is_private(place, found):
                self.exclusions.keep_out(path, identity := identity_of(place, found), self.nodes, PRIVATE)
                return Local(kind, identity=identity, skip=LEFT_OUT)
            if (was := self._synced.get(path)) and was.remote.content == ENDED:
                identity = identity_of(place, found)
                self.exclusions.keep_out(path, identity, self.nodes, LAST_COPY, is_directory=kind is Kind.DIRECTORY)
                return Local(kind, identity=identity, skip=LEFT_OUT)
            if kind is Kind.DIRECTORY and path in self.off:
                return Local(kind, identity=identity_of(place, found), skip=LEFT_OUT)
            known = self.nodes.get(path) or (was.local if was and self._trusts_record else None)
            is_same = known and known.settled and known.stamp == stamp_of(found) and path not in self._written
            known = known if is_same else None
            identity = known.identity if known else identity_of(place, found)
            former = self._watcher.renames.pop(path, ())
            if self.exclusions.judge(path, kind is Kind.DIRECTORY, identity, found.st_ctime_ns, self.nodes, former):
                return Local(kind, identity=identity, skip=LEFT_OUT)
            if (faulty := self.rules.faulty_list_above(path)) and path not in self._synced and not is_list(path):
                raise BadInputError(f"it is new, and waits until {faulty} can be used")
            if self._is_remounted(path, identity):
                raise BadInputError(
                    "what is mounted here has changed, so nothing in it is synced or deleted until that is undone;"
                    " to have its files fetched instead, remove this name"
                )
            if not known:
                clean_name(name_of(path))
            node = known or self._read(path, place, found, kind, identity)
            if kind is Kind.FILE:
                self._watcher.poll(path, place, node.stamp if found.st_nlink > 1 or not node.settled else None)
            return node
        except FileNotFoundError:
            return None
        except BadInputError as error:
            return Local(kind, identity=identity, skip=str(error))
        except OSError as error:
            return Local(kind, identity=identity, skip=_unreadable(error))

    def _is_private(self, place: str, found: os.stat_result) -> bool:
        """It may have been renamed, or be seen through a bind mount."""
        if self._private_inode and os.path.samestat(found, self._private_inode):
            self._private.add(place)
        return place in self._private

    def _is_remounted(self, path: str, identity: str) -> bool:
        """Whether a mount has come or gone, and so hides what was synced here."""
        if not (was := self._synced.get(path)):
            return False
        (inode, mounted), (old_inode, was_mounted) = footing_of(identity), footing_of(was.local.identity)
        if inode == old_inode or not (mounted or was_mounted):
            return False
        return was.local.kind is Kind.FILE or any(parent_of(at) == path for at in list(self._synced))

    def _read(self, path: str, place: str, found: os.stat_result, kind: Kind, identity: str) -> Local:
        if kind is Kind.SYMLINK:
            return Local(kind, os.fsencode(os.readlink(place)), identity)
        if kind is Kind.DIRECTORY:
            # If it were synced, unmounting it would look like deleting all that it holds.
            mounted = found.st_dev != self._device or getattr(found, "st_reparse_tag", 0) == _JUNCTION
            return Local(kind, identity=identity, skip=OTHER_DISK if mounted else "")
        check_size(found.st_size)
        self.files_read += 1
        told = self._watcher.is_being_written(place)
        is_open = self._is_being_written(place) if told is None else told
        age_ns = min(abs(time.time_ns() - at) for at in (found.st_mtime_ns, found.st_ctime_ns))
        self.open_files.discard(path)
        if is_open or (is_open is None and age_ns <= SETTLED_NS):
            self.open_files.add(path)
        settled = told is None and not is_open and age_ns > (MAPPED_NS if is_open is None else SETTLED_NS)
        digest, executable = digest_of(place, found.st_size), bool(found.st_mode & stat.S_IXUSR)
        is_new = not ((was := self._synced.get(path)) and was.local.content == digest)
        if is_new and path not in self.allowed_codes:
            check_no_secret(place, found.st_size)
        return Local(kind, digest, identity, executable, found.st_size, stamp_of(found), settled)

    def _skip(self, directory: str, reason: str) -> None:
        identity = self.nodes[directory].identity if directory in self.nodes else ""
        self._drop(directory)
        self._watcher.leave(directory)
        self.nodes[directory] = Local(Kind.DIRECTORY, identity=identity, skip=reason)

    def _drop(self, top: str) -> None:
        waiting = [top]
        while waiting:
            self.nodes.pop(path := waiting.pop(), None)
            self.open_files.discard(path)
            if path in self._names:
                self.directory_times.pop(path, None)
                self._watcher.leave(path)
            waiting += (child_of(path, name) for name in self._names.pop(path, _NO_NAMES))


def _unreadable(error: OSError) -> str:
    return f"it cannot be read: {error.strerror}"
