"""Synced things that were moved to where they are not synced. They have not been deleted.

The planner holds both ends of a move that leads to a skipped node. One that leads into a skipped directory would
never be seen, since no scan enters those. So they are searched when something has gone. Where it was found is
remembered, since a program that saves it there gives it another identity. If that may have happened already, any
file there that was made after it went may be it. So it is held too, until the member says that it was deleted.
"""

import math
import os
import time
from collections import deque
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import suppress

import msgspec

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.names import fold
from tenfold.frontends.sync.disk.system import identity_at, may_exist
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER, is_for_deleted
from tenfold.frontends.sync.leaving_out.likeness import is_part
from tenfold.frontends.sync.memory.record import RECORD_FILE
from tenfold.frontends.sync.trees import (
    LEFT_OUT,
    OTHER_DISK,
    TOP,
    TWINS,
    Local,
    Remote,
    Synced,
    above,
    birth_of,
    child_of,
    footing_of,
    is_gits,
    is_unknown,
    is_within,
    name_of,
    parent_of,
)

STIRRING_NS = 15 * 10**8
_LAG_NS = 5 * 10**9
"""A move may be this much older than the last change of the record, and not be in it."""


class Hideout(msgspec.Struct, frozen=True, array_like=True):
    path: bytes
    identity: str
    """The one that it has there now."""


class Displaced:
    """Between scans, what was found is among the `nodes`. `private` has the places of the device's own folder."""

    def __init__(
        self,
        synced: Mapping[str, Synced],
        nodes: dict[str, Local],
        on_disk: Callable[[str], str],
        private: Container[str],
    ) -> None:
        self._synced, self._nodes, self._on_disk, self._private = synced, nodes, on_disk, private
        self.differing: Callable[[], set[str]] = lambda: {*synced, *nodes}
        """Gives at least the paths at which the record is unlike the folder."""
        self.may_have_moved: Callable[[str], bool] = lambda _: True
        """For a path that has gone since the last scan. The system's notices may tell that it was deleted."""
        self.kept_out: frozenset[str] = frozenset()
        self._not_found: set[str] = set()
        self._has_looked = False
        self._covered: dict[str, Local] = {}
        self.found: set[str] = set()
        """The paths that no scan has seen."""

    def hide(self) -> None:
        for path in self.found:
            self._nodes.pop(path, None)
        for path, node in self._covered.items():
            self._nodes[path] = node
        self.found, self._covered = set(), {}

    def show(self, known: Mapping[str, Hideout], given_up: Container[str], *, afresh: bool) -> dict[str, Hideout]:
        """Takes and returns where things are, by the identities with which they were synced."""
        nodes, is_first, self._has_looked = self._nodes, not self._has_looked, True
        paths = self.differing()
        missing = {path: was.local for path in paths if path not in nodes and (was := self._synced.get(path))}
        missing = {path: was for path, was in missing.items() if not is_within(path, given_up)}
        if not missing:
            self._not_found = set()
            return {}
        unlike = {path: nodes[path] for path in sorted(paths) if path in nodes}
        skipped = {path for path, node in unlike.items() if node.skip}
        gone = {was.identity: path for path, was in missing.items() if was.identity and not is_within(path, skipped)}
        seen = {node.identity: path for path, node in unlike.items() if node.identity in gone}
        places = {one: os.fsdecode(known[one].path) for one in known.keys() & gone.keys() - seen.keys()}
        places = {one: at for one, at in places.items() if is_within(at, skipped) and may_exist(self._on_disk(at))}
        places |= {one: at for one, at in seen.items() if at in skipped}
        held = {gone[one] for one in places}
        sought = {one for one, path in gone.items() if one not in seen and not is_within(path, held)}
        if sought and (afresh or sought - self._not_found):
            aliases = {known[one].identity: one for one in sought & known.keys()} | {one: one for one in sought}
            places |= dict(self._search(aliases, gone, is_first=is_first))
            lost = {one: known[one] for one in sought & known.keys() - places.keys()}
            places |= {one: at for one, hideout in lost.items() if (at := self._successor(hideout))}
        self._not_found, held = sought - places.keys(), {gone[one] for one in places}
        places = {one: at for one, at in places.items() if not is_within(parent_of(gone[one]), held)}
        for one, place in sorted(places.items()):
            if place in self.found or place in self._covered:  # It may be any of several.
                place = child_of(place, gone[one])
            is_twin = place in self._synced and place in nodes and nodes[place].skip == TWINS
            at = f"{place} (its other form)" if is_twin else place  # The planner sees no move to a synced path.
            if at in nodes:
                self._covered.setdefault(at, nodes[at])
            else:
                self.found.add(at)
            nodes[at] = Local(missing[gone[one]].kind, identity=one, skip=nodes[at].skip if at in nodes else LEFT_OUT)
        return {one: Hideout(os.fsencode(at), identity_at(self._on_disk(at)) or one) for one, at in places.items()}

    def survey(self) -> tuple[int, bool]:
        """How many names there are in directories that are not watched, and whether any have just come or gone."""
        names, is_stirring = 0, False
        for _, entry in self._walk():
            names += 1
            with suppress(OSError):
                if not is_stirring and entry and entry.is_dir(follow_symlinks=False):
                    is_stirring = abs(time.time_ns() - entry.stat().st_mtime_ns) < STIRRING_NS
        return names, is_stirring

    def _search(
        self, aliases: Mapping[str, str], gone: Mapping[str, str], *, is_first: bool
    ) -> Iterator[tuple[str, str]]:
        """What is nowhere else is taken to be in a directory that cannot be listed, if that may have received it."""
        inodes, left, closed = {footing_of(alias)[0] for alias in aliases}, set(aliases.values()), ""
        lists_inodes: dict[str, bool] = {}  # By directory. Many FUSE disks do not.
        since = {one: self._gone_ns(gone[one], is_first=is_first) for one in left}
        earliest_ns, later = min(since.values()), dict[str, float]()
        for path, entry in self._walk():
            if not entry:
                closed = closed or (path if self._may_have_received(self._on_disk(path)) else "")
                continue
            if earliest_ns < math.inf and not entry.is_dir(follow_symlinks=False):
                identity = identity_at(entry.path)
                later |= {path: birth_of(identity)} if identity and birth_of(identity) >= earliest_ns else {}
            if (directory := parent_of(path)) not in lists_inodes:
                lists_inodes[directory] = footing_of(identity_at(entry.path))[0] == str(entry.inode())
            if (not lists_inodes[directory] or str(entry.inode()) in inodes) and (
                one := aliases.get(identity_at(entry.path), "")
            ) in left:
                left.remove(one)
                yield one, path
                if not left:
                    return
        namesakes, latest = {name_of(at): at for at in later}, max(later, key=later.__getitem__, default="")
        for one in left:
            likeliest = namesakes.get(name_of(gone[one])), latest
            if saved := next((at for at in likeliest if at and later[at] >= since[one]), ""):
                yield one, saved
            elif kept := self._kept_since(since[one]):
                yield one, kept
            elif closed:
                yield one, child_of(closed, gone[one])

    def _kept_since(self, since_ns: float) -> str:
        """It may have been saved under a new name, which is kept out in case it is something else."""
        nodes = ((at, self._nodes.get(at)) for at in self.kept_out)
        return min((at for at, one in nodes if one and one.identity and birth_of(one.identity) >= since_ns), default="")

    def _successor(self, hideout: Hideout) -> str:
        """No scan may have seen it saved there, and then given a longer name, such as `doc.old`."""
        directory, name = parent_of(path := os.fsdecode(hideout.path)), name_of(path)
        with suppress(OSError):
            for other in sorted(os.listdir(self._on_disk(directory))):
                identity = identity_at(self._on_disk(at := child_of(directory, other)))
                is_hidden = at not in self._nodes or self._nodes[at].skip
                if is_hidden and is_part(name, other) and identity and birth_of(identity) > birth_of(hideout.identity):
                    return at
        return ""

    def _gone_ns(self, path: str, *, is_first: bool) -> float:
        """The earliest time at which a file may have been moved, if at all. That changed its directory."""
        was, holder = self._synced.get(path), next((at for at in above(path) if at in self._nodes), TOP)
        is_of_repository = is_gits(path) and f"/{path}".partition("/.git/")[0][1:] in self._nodes  # One that stays.
        if was and was.local.kind is Kind.FILE and not (is_unknown(was.local.content) or is_of_repository):
            with suppress(OSError):
                if is_first:
                    return os.lstat(self._on_disk(child_of(OWN_FOLDER, RECORD_FILE))).st_mtime_ns
                if self.may_have_moved(path):
                    return os.lstat(self._on_disk(holder)).st_mtime_ns - STIRRING_NS
        return math.inf

    def _may_have_received(self, place: str) -> bool:
        with suppress(OSError):
            found, record = os.lstat(place), os.lstat(self._on_disk(child_of(OWN_FOLDER, RECORD_FILE)))
            is_own = found.st_uid == record.st_uid or os.access(place, os.W_OK)
            return is_own and found.st_mtime_ns > record.st_mtime_ns - _LAG_NS
        return False

    def _walk(self) -> Iterator[tuple[str, os.DirEntry[str] | None]]:
        """All that the scan has skipped, and under that. None stands for the names in an unreadable directory."""
        tops: dict[str, set[str]] = {}
        for path, node in ((at, node) for at in sorted(self.differing()) if (node := self._nodes.get(at))):
            is_directory = node.kind is Kind.DIRECTORY and node.skip not in ("", OTHER_DISK)
            if (is_directory or node.skip == TWINS) and path not in self.found and not is_for_deleted(path):
                tops.setdefault(parent_of(path), set()).add(name_of(path))
        waiting: deque[tuple[str, str, set[str] | None]] = deque((at, self._on_disk(at), tops[at]) for at in tops)
        while waiting:
            directory, place, only = waiting.popleft()
            try:
                with suppress(FileNotFoundError, NotADirectoryError), os.scandir(place) as entries:
                    for entry in entries:
                        if (only is None or fold(entry.name) in only) and entry.path not in self._private:
                            path = child_of(directory, entry.name if only is None else fold(entry.name))
                            yield path, entry
                            if entry.is_dir(follow_symlinks=False):
                                waiting.append((path, entry.path, None))
            except OSError:
                yield directory, None


def moved_out(tree: Mapping[str, Local | Remote], gone: Mapping[str, Local | Remote]) -> dict[str, str]:
    """Where one side now has, left out, what is `gone` from it."""
    hidden = {node.identity: path for path, node in tree.items() if node.skip == LEFT_OUT} if gone else {}
    return {path: hidden[was.identity] for path, was in gone.items() if was.identity and was.identity in hidden}
