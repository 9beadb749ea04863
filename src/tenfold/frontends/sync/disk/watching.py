"""When to scan what: the paths that the system says have changed, and everything as often as it cannot be trusted.

The scan says which directories to watch, just before it lists each. So exactly what is synced is watched, and no change
falls between the two.
"""

import asyncio
import errno
import os
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path

from tenfold.base import system, waiting
from tenfold.frontends.sync.disk.content import stamp_of
from tenfold.frontends.sync.disk.notifiers import ELSEWHERE, NATIVE, Notifier
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.trees import TOP

QUIET_S, LONGEST_S = 0.1, 1.0
"""Changes are passed on after this much quiet, by when an editor has done its renaming, or else after this long."""
TRUSTED_S, DOUBTED_S, FAILED_S = 300.0, 30.0, 10.0
"""From one full scan's end to the next. No system reports every change, such as those made through a memory map."""
MOST_RENAMES = 16
_LIMITS: dict[int | None, str] = {
    errno.ENOSPC: "the system has run out of watches; raise fs.inotify.max_user_watches",
    errno.EMFILE: "the system has run out of watchers; raise fs.inotify.max_user_instances",
}


class Watcher:
    """It does nothing until it is run."""

    def __init__(self, top: Path, kind: type[Notifier] = NATIVE) -> None:
        self._top, self._kind = top, kind
        self._notifier: Notifier | None = None
        self._failures: dict[str, str] = {}
        """Why a directory is not watched, by its path."""
        self._changed: set[str] = set()
        self._heard = asyncio.Event()
        self._heard_at = 0.0
        self._scanned_at: float | None = None
        """None while a full scan is wanted or under way."""
        self._polled: dict[str, tuple[str, str]] = {}
        """By path, the place and stamp of each file that may change without a notice."""
        self._polled_at = system.now()
        self.renames: dict[str, tuple[str, ...]] = {}
        """The paths that things have had, by the one that each has now. The scan takes them out."""
        self.left: set[str] = set()
        """The paths from which something has been renamed. The scan takes these out too."""

    @property
    def fault(self) -> str:
        """Why changes are being missed now, if they are."""
        why = min(list(self._failures.values()), default="")
        return why and f"changes in the folder are found only by a scan every {FAILED_S:.0f} s: {why}"

    @property
    def doubt(self) -> str:
        why = self._notifier.doubt if self._notifier else ""
        return why and f"the folder is scanned every {DOUBTED_S:.0f} s, because {why}"

    # ---- For the scan ----

    def enter(self, path: str, place: str) -> None:
        if notifier := self._notifier:
            try:
                notifier.enter(path, place)
                self._failures.pop(path, None)
            except OSError as error:
                self._failures[path] = _explain(error)

    def leave(self, path: str) -> None:
        if notifier := self._notifier:
            notifier.leave(path)
            self._failures.pop(path, None)

    def poll(self, path: str, place: str, stamp: str | None) -> None:
        """For a file that may be written through another name or a memory map. No stamp ends that."""
        if stamp:
            self._polled[path] = place, stamp
        else:
            self._polled.pop(path, None)

    def may_have_moved(self, path: str) -> bool:
        return path in self.left or not self._notifier or bool(self._failures)

    def is_being_written(self, place: str) -> bool | None:
        return notifier.is_being_written(place) if (notifier := self._notifier) and not notifier.doubt else None

    def scanned_all(self) -> None:
        self._scanned_at = system.now()

    # ---- Passing changes on ----

    async def run(self, on_changes: Callable[[Iterable[str]], None]) -> None:
        while True:
            try:
                notifier = self._kind(self._top, self._on_change, self._on_rename)
            except OSError as error:
                self._failures = {TOP: _explain(error)}
            else:
                with closing(notifier):
                    self._notifier, self._failures = notifier, {}
                    self._ask_for_all(on_changes)
                    while notifier.is_alive():
                        await self._pass_on(on_changes)
                self._notifier, self._failures = None, {TOP: "the system has stopped watching it"}
            self._ask_for_all(on_changes)
            while not self._is_scan_due():
                await asyncio.sleep(LONGEST_S)

    async def _pass_on(self, on_changes: Callable[[Iterable[str]], None]) -> None:
        await waiting.wait(self._heard, LONGEST_S)
        if self._polled and system.now() > self._polled_at + DOUBTED_S:
            for path in await asyncio.to_thread(_changed_of, self._polled.copy()):
                self._polled.pop(path, None)
                self._on_change(path)
            self._polled_at = system.now()
        latest = system.now() + LONGEST_S
        while (left_s := min(self._heard_at + QUIET_S, latest) - system.now()) > 0.001:
            await asyncio.sleep(left_s)
        self._heard.clear()
        changed, self._changed = self._changed, set()
        if changed:
            on_changes(changed)
        if self._is_scan_due():
            self._ask_for_all(on_changes)

    def _ask_for_all(self, on_changes: Callable[[Iterable[str]], None]) -> None:
        self._scanned_at = None
        on_changes([TOP])

    def _is_scan_due(self) -> bool:
        pause_s = FAILED_S if self._failures else DOUBTED_S if self.doubt else TRUSTED_S
        return self._scanned_at is not None and system.now() > self._scanned_at + pause_s

    def _on_rename(self, old: str, new: str) -> None:
        paths = {old, *self.renames.get(old, ())} if old.partition("/")[0] != OWN_FOLDER else set()
        if new != ELSEWHERE and old in self.left:  # Its other end has turned up in a watched directory.
            self.left -= paths
        else:
            self.left |= paths
        if new == ELSEWHERE:
            return
        earlier = self.renames.pop(old, ())
        if OWN_FOLDER not in (old.partition("/")[0], new.partition("/")[0]):
            self.renames[new] = old, *earlier[:MOST_RENAMES]

    def _on_change(self, path: str) -> None:
        if path.partition("/")[0] != OWN_FOLDER:
            self._changed.add(path)
            self._heard_at = system.now()
            self._heard.set()


def _changed_of(files: dict[str, tuple[str, str]]) -> set[str]:
    changed = set(files)
    for path, (place, stamp) in files.items():
        with suppress(OSError):
            if stamp_of(os.lstat(place)) == stamp:
                changed.remove(path)
    return changed


def _explain(error: OSError) -> str:
    return _LIMITS.get(error.errno) or f"it cannot be watched: {error.strerror or error}"
