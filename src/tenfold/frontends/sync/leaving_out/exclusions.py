"""What this device has left out stays out, until its member releases it here.

Colleagues can change the list, and rename the directories that its lines name. Neither may send what a member kept
back. So each thing that a list leaves out is noted in a file, before any step is taken, and is known again:

- by its path, however it is saved or made anew;
- by its identity, wherever it is moved, unless it takes a synced file's name, which is how programs save. The
  identity is remembered even when another thing has taken its path, as after `sed -i.bak`;
- by the path that it had before a directory above it was renamed;
- by the names that the watcher has seen it go through;
- by a likeness, where its identity has not lasted (`likeness.py`).

What no scan has seen yet is judged also by the list and the path that it had until this scan. That alone covers what
has a temporary name, such as `*.tmp`, which is never noted while it is listed, since it is meant to get another.
The lines that others have taken out still hold, on both sides (`withdrawn.py`).
"""

import itertools
import os
import stat
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec

from tenfold.client.directory.entry import Kind
from tenfold.errors import TenfoldError
from tenfold.frontends.sync.disk.system import keeps_births, may_exist, mount_of, mounted_since, write_durably
from tenfold.frontends.sync.leaving_out.displaced import Hideout
from tenfold.frontends.sync.leaving_out.ignoring import (
    CONFLICT,
    IGNORE_FILE,
    OWN_FOLDER,
    Lists,
    Rules,
    is_list,
    read_lists,
)
from tenfold.frontends.sync.leaving_out.likeness import Likeness, Original, copies_among, marks_of
from tenfold.frontends.sync.leaving_out.withdrawn import EarlierList, Withdrawn, merged
from tenfold.frontends.sync.memory.record import UnwritableError
from tenfold.frontends.sync.trees import (
    LEFT_OUT,
    Local,
    Synced,
    above,
    birth_of,
    child_of,
    is_within,
    name_of,
    parent_of,
)

MOST_GONE = 10_000
"""Of the things that are no longer there and that the list still names, so many are remembered.

So are as many identities whose paths have been taken by others.
"""
PRIVATE = "it is the folder of a device, which has its keys"
INNER = "it is a synced folder of its own"
LAST_COPY = "it is no longer shared with you, so this copy may be the last"
COPY_OF = "it may be a copy of"
MAY_BE = "it came while the folder was stopped, and may be a renamed version of"
_FILE, _RELEASES = "left-out", "release-*"
_ENDINGS = {"directory": True, "file": False}
"""Of a request's name, with whether it is for a directory."""


class Exclusion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    identity: str
    parent: str
    """The identity of the directory that it is in."""
    is_directory: bool
    rule: str
    """The last that left it out."""
    marks: tuple[int, ...] = ()
    """See `likeness.py`."""


class _Stored(msgspec.Struct):
    lists: dict[bytes, bytes] = {}
    exclusions: dict[bytes, Exclusion] = {}
    strays: dict[str, str] = {}
    hideouts: dict[str, Hideout] = {}
    inode: str = ""
    """Of the folder's own directory. If that has another, so has everything."""
    mount: str = ""
    earlier_lists: list[EarlierList] = []


class Spare(NamedTuple):
    """A second copy of the file, in the device's own folder, where a restore of the synced one does not reach."""

    file: Path
    is_needed: bool


class _Request(NamedTuple):
    file: Path
    path: str
    is_directory: bool | None
    """If that is not known, it ends no line."""


def ask_to_release(top: Path, path: str, *, is_directory: bool = False) -> Path:
    """Returns a file that lasts until the process that syncs the folder has taken this up, now or when it starts."""
    name = f"{time.time_ns()}-{os.urandom(8).hex()}-{'directory' if is_directory else 'file'}"
    write_durably(request := top / OWN_FOLDER / _RELEASES.replace("*", name), os.fsencode(path))
    return request


def _read_requests(top: Path) -> list[_Request]:
    """Directories first, and otherwise as they were made."""
    requests = []
    for file in sorted((top / OWN_FOLDER).glob(_RELEASES)):
        path = os.fsdecode(file.read_bytes())
        if (is_directory := _ENDINGS.get(file.name.rpartition("-")[2])) is None:  # Release 0.4.0 wrote it.
            with suppress(OSError):
                is_directory = stat.S_ISDIR(os.lstat(top / path).st_mode)
        requests.append(_Request(file, path, is_directory))
    return sorted(requests, key=lambda one: not one.is_directory)


class Exclusions:
    """A scan calls `begin`, then `judge` for each thing, directories before what they hold, and then `end`.

    It calls `read_lists` for each directory before it judges anything there, and starts again if `begin` says so.
    `keep_out_copies` comes just before `end`.
    `has_unseen` tells whether the scans have failed to judge something.
    """

    def __init__(
        self, top: Path, synced: Mapping[str, Synced], has_unseen: Callable[[], bool], spare: Spare | None = None
    ) -> None:
        self._spare, self._has_unseen = spare, has_unseen
        self._top, self._file, self._synced = top, top / OWN_FOLDER / _FILE, synced
        try:
            stored = msgspec.msgpack.decode(self._file.read_bytes(), type=_Stored)
        except FileNotFoundError:
            stored = None
        except msgspec.DecodeError:
            raise TenfoldError(
                f"{self._file} is damaged. See that {IGNORE_FILE} has all that must stay out, and then delete it"
            ) from None
        self.rules = Rules({os.fsdecode(name): data for name, data in stored.lists.items()} if stored else {})
        self._noted = {os.fsdecode(path): one for path, one in stored.exclusions.items()} if stored else {}
        earlier = stored.earlier_lists if stored else []
        before_restore: dict[str, bytes] = {}
        if is_merged := bool(spare and (spare.is_needed or not stored)):
            second = self._read_spare()
            self._noted |= {os.fsdecode(path): one for path, one in second.exclusions.items()}
            earlier = merged(earlier, second.earlier_lists)
            if stored and stored.inode and stored.inode == second.inode:  # It is a backup of this very folder.
                before_restore = {os.fsdecode(name): data for name, data in second.lists.items()}
        self._withdrawn = Withdrawn(earlier, before_restore)
        self._marked: dict[str, tuple[str, int]] = {}
        """By path, the identity and time of change with which a file's marks were read."""
        self._by_identity = {one.identity: path for path, one in self._noted.items() if one.identity}
        self._strays = stored.strays if stored else {}
        """By identity, the rules of things that have lost their paths, and may yet be found under others."""
        self._places = {was.local.identity: path for path, was in synced.items() if was.local.kind is Kind.DIRECTORY}
        """Where each directory was when it was last seen, by its identity."""
        self._places |= {one.parent: parent_of(path) for path, one in self._noted.items() if "/" in path}
        self._former: Rules | None = None
        self._has_former, self._changed_ns = bool(stored), 0
        self._has_new_lists = False
        self._moved: dict[str, str] = {}
        """Where the directories were that this scan has found in a new place."""
        self._elsewhere: set[str] = set()
        """The paths whose things this scan has found under another."""
        self._unsent: dict[str, str] = {}
        """The identities of the files that this scan has let in, and that are not synced yet."""
        self._changed: list[Original] = []
        """The left-out files that this scan has found changed, as they were."""
        self._released: set[str] = set()
        self.given_up: set[str] = set()
        """The synced paths that were released while they were missing. The member has meant to delete them."""
        self._begun: list[_Request] = []
        """Those whose withdrawn lines end once this scan has noted all else that they name."""
        self.put_off: set[Path] = set()
        """The requests that would end a line while something is unseen. Each scan tries them again."""
        self._requests: list[Path] = []
        """Those that are done, but for `save`."""
        self.hideouts = stored.hideouts if stored else {}
        """For `displaced.py`. They are only stored here."""
        self._inode, self._mount = (stored.inode, stored.mount) if stored else ("", "")
        self._likeness: Likeness | None = None
        self._has_scanned = False
        self._unsaved = is_merged or not stored or bool(spare and not spare.file.exists())
        self._outdated = True

    def _read_spare(self) -> _Stored:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.msgpack.decode(self._spare.file.read_bytes() if self._spare else b"", type=_Stored)
        return _Stored()

    def requests(self) -> list[Path]:
        """Those that call for a scan."""
        return [file for file in self._file.parent.glob(_RELEASES) if file not in self.put_off]

    def rule_that_keeps(self, path: str, is_directory: bool) -> str:
        """The rule that once left it out, if it stays out though no list says so."""
        if path in self.rules.kept:
            return rule if (rule := self._noted[path].rule) != PRIVATE else ""
        return "" if self.rules.rule_for(path, is_directory) else self.rules.withdrawn(path, is_directory)

    def begin(self) -> bool:
        """Returns whether the lists have changed, or something was released, so that all must be looked at again."""
        self._likeness = self._likeness or self._likeness_if_needed()
        has_changed, self._has_new_lists = self._has_new_lists, False
        asked = [one for one in _read_requests(self._top) if one.file not in self._requests]
        self._requests += [one.file for one in asked if one not in self._begun and self._is_listed_again(one)]
        asked = [one for one in asked if one.file not in self._requests]
        ending = {one.file for one in asked if self._ends_line(one)}
        self.put_off = ending if ending and (self.rules.faults or self._has_unseen()) else set()
        due = [one for one in self._begun if one.file not in self.put_off]
        for one in due:
            self._requests.append(one.file)
            if self._ends_line(one):
                self._withdrawn.release(one.path, bool(one.is_directory))
                if one.is_directory:  # No scan has entered it, and the others' lines may name what it holds.
                    break
        self._begun = [one for one in asked if one.file not in self.put_off and one.file not in self._requests]
        for one in (*due, *self._begun):
            self._released.add(one.path)
            self.given_up.add(one.path)
            self._note(one.path, None)
            self._unsaved = self._outdated = True
        return has_changed or bool(due or self._begun)

    def _is_listed_again(self, request: _Request) -> bool:
        """A listed thing cannot be released, so its member has thought better of a request that was waiting."""
        if self.rules.faults or request.is_directory is None:
            return False
        directories = (self.rules.rule_for(at, True) for at in filter(None, above(request.path)))
        return bool(self.rules.rule_for(request.path, request.is_directory)) or any(directories)

    def _ends_line(self, request: _Request) -> bool:
        return request.is_directory is not None and bool(self._withdrawn.rule_for(request.path, request.is_directory))

    def read_lists(self, directory: str, place: str, names: Iterable[str]) -> None:
        old, new = self.rules.by_directory.get(directory, {}), read_lists(directory, place, names)
        if new != old:
            self._withdrawn.note_change(old, new, self._synced)
            changed_ns = time.time_ns()
            with suppress(OSError):
                changed_ns = os.lstat(os.path.join(place, IGNORE_FILE)).st_ctime_ns
            self._changed_ns = max(changed_ns, self._changed_ns if self._former else 0)
            self._set_lists({at: data for at, data in self.rules.lists.items() if at not in old} | dict(new))
            self._has_new_lists = True

    def forget_lists(self, directories: Container[str]) -> None:
        """They are gone with their directories, which withdraws no line."""
        self._set_lists({at: data for at, data in self.rules.lists.items() if parent_of(at) not in directories})

    def _set_lists(self, lists: Lists) -> None:
        if lists != self.rules.lists:
            self._former = self._former or (self.rules if self._has_former else None)
            self.rules, self._unsaved, self._outdated = Rules(lists), True, True

    def _likeness_if_needed(self) -> Likeness | None:
        inode, old = str(self._file.parent.stat().st_ino), self._inode
        mount, old_mount = mount_of(self._file.parent), self._mount
        self._unsaved |= (inode, mount) != (old, old_mount)
        self._inode, self._mount = inode, mount
        noted = {path: (one.identity, one.is_directory) for path, one in self._noted.items() if one.identity}
        if not noted:
            return None
        fickle = set(noted)
        if old in ("", inode) and keeps_births(str(self._file.parent)):
            # Only what is older than its mount can be in a lower layer.
            fickle = {path for path in noted if birth_of(noted[path][0]) < self._mounted_since}
        others = [was.local.identity for was in list(self._synced.values())]
        marks = {path: self._noted[path].marks for path in noted if self._noted[path].marks}
        same_inodes = self._has_scanned or bool(mount and (inode, mount) == (old, old_mount))
        return Likeness(
            self._top, noted, marks, fickle, others, same_inodes=same_inodes, was_stopped=not self._has_scanned
        )

    @cached_property
    def _mounted_since(self) -> float:
        return mounted_since(self._file.parent)

    def keep_hideouts(self, hideouts: dict[str, Hideout]) -> None:
        self.hideouts, self._unsaved = hideouts, self._unsaved or hideouts != self.hideouts

    def keep_out(
        self, path: str, identity: str, nodes: Mapping[str, Local], rule: str, *, is_directory: bool = True
    ) -> None:
        """For something that no list names. It stays out even when the `rule` has ceased to be true of it."""
        self._elsewhere.update({self._by_identity.get(identity, path)} - {path})
        self._note(path, Exclusion(identity, nodes[parent_of(path)].identity, is_directory, rule))

    def judge(
        self,
        path: str,
        is_directory: bool,
        identity: str,
        changed_ns: int,
        nodes: Mapping[str, Local],
        former_paths: Iterable[str],
    ) -> bool:
        """Whether it is left out. `nodes` has its directory, and what the last scan made of it."""
        parent, known = parent_of(path), self._by_identity.get(identity, path)
        before = child_of(self._moved[parent], name_of(path)) if parent in self._moved else path
        stray = self._strays.get(identity, "")
        if known == path:
            known = next((at for at in former_paths if at in self._noted), path)
        if rule := self.rules.rule_for(path, is_directory):
            self._released.discard(path)
            if known == path and not stray and path not in self._noted and self.rules.is_temporary(path, is_directory):
                return True
        elif path not in self._released and not is_list(path):
            was_there = changed_ns < self._changed_ns or (path in nodes and nodes[path].skip == LEFT_OUT)
            was = self._synced.get(path)
            is_new = not (was or path in nodes or before in self._synced or identity in self._places)
            if self._likeness and is_new and known == path:
                known = self._likeness.former_path(path, before, identity, is_directory) or path
            is_shared = was and (was.local.identity == identity or (was.local.kind is Kind.FILE and not is_directory))
            names = (path,) if is_shared else (path, before, known)
            rule = next((self._noted[at].rule for at in names if at in self._noted), "")
            rule = rule or ("" if is_shared else stray) or self._rule_until_now(path, before, is_directory, was_there)
            was_let_in = was or before in self._synced or CONFLICT.search(path)
            if not (rule or was_let_in or is_directory or self._withdrawn.rule_for(path, False)):
                self._unsent[path] = identity
                if self._likeness and is_new and (former := self._likeness.may_have_been(path, identity)):
                    rule = f"{MAY_BE} {former!r}"
        rule = rule or self._withdrawn.rule_for(path, is_directory)
        if stray:
            del self._strays[identity]
            self._unsaved = True
        self._elsewhere.update({known} - {path})
        if rule:
            marks = () if is_directory else self._marks(path, identity, changed_ns)
            self._note(path, Exclusion(identity, nodes[parent].identity, is_directory, rule, marks))
        elif is_directory:
            if (before := self._places.get(identity, before)) != path:
                self._moved[path] = before
                self._withdrawn.follow(before, path)
            self._places[identity] = path
        return bool(rule)

    def keep_out_copies(self, nodes: Mapping[str, Local]) -> set[str]:
        """Once a scan has noted all that is left out. Returns the paths that it must look at again."""
        new, self._unsent = {at: one for at, one in self._unsent.items() if at in nodes and at not in self._noted}, {}
        changed, self._changed = [one for one in self._changed if one.path in self._noted], []
        copies = dict(copies_among(self._top, new, itertools.chain(self._originals(), changed)))
        moved = {was.local.identity for was in list(self._synced.values())} if copies else set()
        for path in (found := {path for path in copies if new[path] not in moved}):
            self.keep_out(path, new[path], nodes, f"{COPY_OF} {copies[path]!r}", is_directory=False)
        return found

    def _originals(self) -> Iterator[Original]:
        """One may have changed since it was judged. That is checked only once the caller has read it."""
        for path, one in self._noted.items():
            if one.identity and not one.is_directory:
                yield Original(path, one.identity)
                if one.marks and not self._is_as_marked(path):
                    yield Original(path, one.identity, one.marks)

    def _is_as_marked(self, path: str) -> bool:
        with suppress(OSError):
            return self._marked.get(path) == (self._noted[path].identity, os.lstat(self._top / path).st_ctime_ns)
        return False

    def _marks(self, path: str, identity: str, changed_ns: int) -> tuple[int, ...]:
        if path in self._noted and self._marked.get(path) == (identity, changed_ns):
            return self._noted[path].marks
        self._marked[path] = identity, changed_ns
        marks, old = marks_of(str(self._top / path)), self._noted.get(path)
        if old and old.marks:  # Most edits of a long file leave its marks as they were.
            self._changed.append(Original(path, old.identity, old.marks))
        return marks

    def _rule_until_now(self, path: str, before: str, is_directory: bool, was_there: bool) -> str:
        if path in self._synced or before in self._synced or (before == path and not self._former):
            return ""
        rule = self.rules.rule_for(before, is_directory) or self._withdrawn.rule_for(before, is_directory)
        if self._former and was_there and not is_within(path, self._released):
            return self._former.rule_for(before, is_directory) or rule
        return rule

    def end(self, present: Container[str]) -> None:
        for path in self._elsewhere:
            if path in self._noted and path not in present:
                self._note(path, msgspec.structs.replace(self._noted[path], identity=""))
        for path, one in list(self._noted.items()) if self._likeness else ():
            if one.identity and path not in present:  # Nothing that comes later is to be taken for it.
                self._note(path, msgspec.structs.replace(one, identity=""))
                self._strays[one.identity] = one.rule
        for path in self.rules.kept:  # Its name is free for a new link. The copy is still known wherever it turns up.
            if (copy := self._noted.get(path)) and copy.rule == LAST_COPY and self._is_missing(path, present):
                self._note(path, None)
                self._strays |= {copy.identity: LAST_COPY} if copy.identity else {}
        self.given_up = {path for path in self.given_up if path in self._synced and path not in present}
        self._likeness, self._has_scanned, self._begun = None, True, []
        self._former, self._has_former, self._moved, self._elsewhere = None, True, {}, set()
        if self._outdated:
            listed = {path for path, one in self._noted.items() if self.rules.rule_for(path, one.is_directory)}
            kept = frozenset(self._noted.keys() - listed)
            self.rules, self._outdated = self.rules.keeping(kept, self._withdrawn.rule_for), False
            for path in [path for path in self._noted if path in listed and path not in present][:-MOST_GONE]:
                self._note(path, None)
            self._strays = dict(list(self._strays.items())[-MOST_GONE:])

    def _is_missing(self, path: str, present: Container[str]) -> bool:
        return path not in present and not may_exist(str(self._top / path))

    def save(self) -> None:
        """Until this has worked, no step may be taken."""
        try:
            if self._unsaved:
                lists = {os.fsencode(name): data for name, data in self.rules.lists.items() if isinstance(data, bytes)}
                noted = {os.fsencode(path): one for path, one in self._noted.items()}
                stored = _Stored(lists, noted, self._strays, self.hideouts, self._inode, self._mount)
                stored.earlier_lists = self._withdrawn.lists
                write_durably(self._file, msgspec.msgpack.encode(stored))
                if self._spare:
                    # Marks would let a reader of the device's folder test guesses at a secret.
                    stored.exclusions = {path: msgspec.structs.replace(one, marks=()) for path, one in noted.items()}
                    with suppress(OSError):  # A device's folder may be read-only.
                        write_durably(self._spare.file, msgspec.msgpack.encode(stored))
                self._unsaved = False
            while self._requests:
                self._requests.pop().unlink(missing_ok=True)
        except OSError as error:
            raise UnwritableError(f"{self._file} cannot be written: {error.strerror}") from None

    def _note(self, path: str, new: Exclusion | None) -> None:
        if (old := self._noted.get(path)) == new:
            return
        self._noted.pop(path, None)
        if not new:
            self._marked.pop(path, None)
        if old and self._by_identity.get(old.identity) == path:
            del self._by_identity[old.identity]
            if new and new.identity not in ("", old.identity):
                self._strays[old.identity] = old.rule
        if new:
            self._noted[path] = new
        if new and new.identity:
            self._by_identity[new.identity] = path
        self._unsaved = self._outdated = True
