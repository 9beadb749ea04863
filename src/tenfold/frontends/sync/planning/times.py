"""Times that have changed with no change of content. These steps come after the planner's, for paths that it has left.

The record has the time that each side had when they were last compared. The side that has changed since is followed,
or the grid if both have. With no record, as after the first merge, each side keeps its own.

A directory's time changes on each side as names come and go there. So it travels only when the directory is new, or
a program has set it, and only once all under it has arrived.
"""

from collections.abc import Iterable
from typing import NamedTuple

from tenfold.client.directory.entry import Entry, Kind
from tenfold.format.caps import WriteCap
from tenfold.frontends.sync.acting.workers import paths_of
from tenfold.frontends.sync.disk.content import modified_ns
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.trees import MOUNTED, Local, Times, above, is_within, parent_of, with_all_above

GRID_NS, COARSE_NS = 1000, 2 * 10**9
"""The grid keeps a save's time to the microsecond, and FAT to 2 s."""


class _Side(NamedTuple):
    time_ns: int
    is_set: bool
    """It was not just the last change of a directory's names that gave it this time."""


class Timekeeper:
    def __init__(self, record: Record, local: LocalTree, remote: RemoteTree, *, keeps_ctime: bool) -> None:
        self._record, self._local, self._remote, self._keeps_ctime = record, local, remote, keeps_ctime
        self._grain_ns = GRID_NS if keeps_ctime else COARSE_NS
        self.pending: set[str] = set()
        """The paths whose times have yet to be settled."""

    def steps(self, others: list[Step], busy: Iterable[str], touched: set[str]) -> list[Step]:
        """Records the times that need no step. `others` are the planner's, and `busy` the paths that have one.

        Only the `touched` paths can have other times than at the last call.
        """
        held = {*busy, *(path for step in others for path in paths_of(step))}
        unfinished = with_all_above(map(parent_of, held - {step.path for step in others if step.do is Do.SEND}))
        steps, agreed = [], {}
        paths, self.pending = touched | self.pending, set()
        for path in paths:
            was, last = self._record.synced.get(path), self._record.times.get(path)
            if not (was and (now := self._times_of(path))) or now == last:
                continue
            if is_within(path, held) or path in unfinished or path in self._local.open_files:
                self.pending.add(path)
            elif do := self._decide(path, now, last) if last else None:
                self.pending.add(path)
                steps.append(Step(do, path, was.local, was.remote, was))
            elif not (last and self._is_close(now, last)):
                agreed[path] = now
        self._record.put_times(agreed)
        return steps

    def _times_of(self, path: str) -> Times | None:
        """None unless both sides have what was synced, and the grid's has been checked."""
        was, local, remote = self._record.synced[path], self._local.nodes.get(path), self._remote.nodes.get(path)
        if not path or local != was.local or remote != was.remote or was.local.kind is Kind.SYMLINK:
            return None
        if (remote_ns := self._remote.time_of(path)) is None:
            if self._may_be_set(path, was.local):
                self._remote.read_time(path)
            return None
        if was.local.kind is Kind.FILE:
            return Times(modified_ns(was.local.stamp), remote_ns)
        found = self._local.directory_times.get(path)
        return found and of_directory(*found, self._remote.entries[path], keeps_ctime=self._keeps_ctime)

    def _may_be_set(self, path: str, node: Local) -> bool:
        """Whether either side shows a reason to ask for the grid's time."""
        if not (last := self._record.times.get(path)) or None in (last.local, last.remote):
            return bool(last)
        if (entry := self._remote.entries.get(path)) and entry.ctime_ns:
            set_ns = entry.mtime_ns if node.kind is Kind.FILE else entry.ctime_ns
            if _differ(set_ns, last.remote, GRID_NS):
                return True
        if node.kind is Kind.FILE:
            return bool(node.stamp) and _differ(modified_ns(node.stamp), last.local, self._grain_ns)
        mtime_ns, ctime_ns = self._local.directory_times.get(path, (0, 0))
        if self._keeps_ctime:
            return mtime_ns != ctime_ns and mtime_ns + ctime_ns != last.local
        return mtime_ns < (last.local or 0)

    def _is_close(self, now: Times, last: Times) -> bool:
        return not (_differ(now.local, last.local, self._grain_ns) or _differ(now.remote, last.remote, GRID_NS))

    def _decide(self, path: str, now: Times, last: Times) -> Do | None:
        here, there = self._sides(path, now, last)
        if not _differ(here.time_ns, there.time_ns, self._grain_ns):
            return None
        if last.local is None or not (there.is_set and _differ(now.remote, last.remote, GRID_NS)):
            is_changed = here.is_set and _differ(now.local, last.local, self._grain_ns)
            return Do.TIME_REMOTE if is_changed and isinstance(self._remote.holder(path).cap, WriteCap) else None
        is_mounted = any(self._local.nodes[at].identity.endswith(MOUNTED) for at in (path, *above(path)))
        return None if is_mounted else Do.TIME_LOCAL

    def _sides(self, path: str, now: Times, last: Times) -> tuple[_Side, _Side]:
        assert now.local is not None and now.remote is not None
        if self._local.nodes[path].kind is Kind.FILE:
            return _Side(now.local, True), _Side(now.remote, True)
        (mtime_ns, ctime_ns), remote_ns = self._local.directory_times[path], self._remote.time_of(path) or 0
        if last.remote is None:  # It has just been made here.
            return _Side(mtime_ns, False), _Side(remote_ns, True)
        is_set = last.local is None or (mtime_ns != ctime_ns if self._keeps_ctime else mtime_ns < last.local)
        saved_ns = self._remote.stats[self._remote.nodes[path].identity].modified_ns
        return _Side(mtime_ns, is_set), _Side(remote_ns, remote_ns != saved_ns)


def of_directory(mtime_ns: int, ctime_ns: int, entry: Entry, *, keeps_ctime: bool) -> Times:
    """What is recorded. Each number changes whenever its time is set, even if a program puts the same time back."""
    return Times(mtime_ns + (ctime_ns if keeps_ctime else 0), entry.ctime_ns)


def _differ(first: int | None, second: int | None, grain_ns: int) -> bool:
    return first is None or second is None or abs(first - second) >= grain_ns
