"""Steps that wait a little, since what looks like the member's wish may be the start of something else.

- A missing file may be an editor's save, or the first of a folder that is being emptied.
- A file that has gone back in time may be the first of a backup that is being restored. See `copies.py`.

Each path has a clock of its own, and each wait a limit or a count that must keep falling, so a program that is
always at work holds nothing up for good.
"""

import math
from collections.abc import Iterable

from tenfold.frontends.sync.disk.content import modified_ns
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.trees import Local, Synced

DELETION_S = 1.0
"""A deletion waits this long, and until the folder has not shrunk for this long."""
MUCH_NAMES, MUCH_PART, MUCH_S = 5, 0.2, 30.0
"""Once it has lost so many names, and such a part of them, it must not shrink for this long."""
LONGEST_S = 300.0
QUIET_S, BUSY_S = 2.0, 60.0
"""Other work in the folder has ended after so much quiet, and is waited for at most so long."""
DWINDLING_S = 10.0
"""How long a deletion waits after left-out directories were seen to have fewer names than before."""
ARRIVAL_S = 3.0
"""A deletion may be this old when it is seen."""


class Patience:
    def __init__(self) -> None:
        self._missing: dict[str, float] = {}
        self._older: dict[str, float] = {}
        self._fetched: dict[str, float] = {}
        """All three say since when, by path."""
        self._most = self._fewest = 0
        self._shrunk_at = self._changed_at = self._stirred_at = self._dwindled_at = -math.inf
        self._fewest_unwatched: int | None = None

    def note_change(self, now: float) -> None:
        self._changed_at = now

    def note_unwatched(self, names: int, is_stirring: bool, now: float) -> None:
        """Of the left-out directories, through which `rm -r *` may be on its way."""
        if self._fewest_unwatched is not None and names < self._fewest_unwatched:
            self._dwindled_at = now
        self._fewest_unwatched = min(names, names if self._fewest_unwatched is None else self._fewest_unwatched)
        if is_stirring:
            self._stirred_at = now
        elif self._dwindled_at != now:
            self._fewest_unwatched = None

    def note_ended(self, step: Step) -> None:
        if step.do in (Do.FETCH, Do.ADD_LOCAL) and not step.local:
            for path in step.path, *(path for path, _ in step.directories):
                self._fetched[path] = math.inf  # It counts from the next scan, however late that comes.

    def note_scan(self, missing: Iterable[str], names: int, began_at: float, now: float) -> None:
        self._missing = {path: self._missing.get(path, now) for path in missing}
        if now > self._shrunk_at + MUCH_S:
            self._most = self._fewest = max(self._fewest, names) if self._missing else names
        self._most = max(self._most, names)
        if names < self._fewest:
            self._fewest, self._shrunk_at = names, now
        first = min((at for at in (began_at, *self._missing.values()) if at > began_at - LONGEST_S), default=began_at)
        self._fetched = {path: min(at, now) for path, at in self._fetched.items() if at > first - ARRIVAL_S}

    def note_plan(self, steps: Iterable[Step], now: float) -> None:
        older = (step.path for step in steps if step.do is Do.SEND and goes_back(step.local, step.synced))
        self._older = {path: self._older.get(path, now) for path in older}

    @property
    def arrivals(self) -> Iterable[str]:
        """What was fetched too late to be deleted with the rest, if the folder has been emptied."""
        return self._fetched.keys()

    def due_at(self, step: Step) -> float:
        if step.path in self._older:
            return min(self._changed_at + QUIET_S, self._older[step.path] + BUSY_S)
        since = max((self._missing[at] for at in (step.path, *step.below) if at in self._missing), default=None)
        if not (step.do is Do.REMOVE_REMOTE or step.below) or since is None:
            return -math.inf
        is_much = self._most - self._fewest >= max(MUCH_NAMES, MUCH_PART * self._most)
        shrinking = min(self._shrunk_at + (MUCH_S if is_much else DELETION_S), since + LONGEST_S)
        busy = max(self._stirred_at + DELETION_S, self._changed_at + QUIET_S if self._older else -math.inf)
        return max(since + DELETION_S, shrinking, self._dwindled_at + DWINDLING_S, min(busy, since + BUSY_S))


def goes_back(now: Local | None, was: Synced | None) -> bool:
    return bool(now and now.stamp and was and was.local.stamp and modified_ns(now.stamp) < modified_ns(was.local.stamp))
