"""The operating systems' notices of changed files, behind one interface. None follows a symlink.

A notifier passes on paths from the folder's top. The top itself means that notices were lost.
"""

import asyncio
import math
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from tenfold.base import system
from tenfold.client.directory.names import fold
from tenfold.frontends.sync.disk.system import disks_of
from tenfold.frontends.sync.trees import TOP, child_of

ELSEWHERE = "/"
"""Where a rename leads while its other end is unknown, as it stays if that is not watched."""
OPEN_S, CLOSED_S = 0.5, 2.0
"""For so long the notice of a write, or of a close, is believed. A truncation by name has no close."""
_MOST_WRITES, _MOST_MOVING = 10_000, 1000
_SHARED_DISKS = "nfs", "cifs", "smb", "fuse.", "9p", "virtiofs", "vboxsf", "ceph", "afs", "lustre", "gpfs", "drvfs"


class Notifier(Protocol):
    """Making one raises OSError if the folder cannot be watched. A scan's thread calls `enter` and `leave`."""

    doubt: str
    """Why it may miss changes without knowing, if it may."""

    def __init__(self, top: Path, on_change: Callable[[str], None], on_rename: Callable[[str, str], None]) -> None: ...

    def enter(self, path: str, place: str) -> None:
        """This directory is synced, and is about to be listed. Raises OSError if it cannot be watched."""

    def leave(self, path: str) -> None: ...

    def is_being_written(self, place: str) -> bool | None:
        """By the last notice, if a program has only just written to the file."""

    def is_alive(self) -> bool: ...

    def close(self) -> None: ...


class Inotify:
    """For Linux, where each directory takes a watch, and a user has only so many."""

    def __init__(self, top: Path, on_change: Callable[[str], None], on_rename: Callable[[str, str], None]) -> None:
        from inotify_simple import INotify, flags

        self.doubt = "this disk may be changed from elsewhere, without notice" if _is_shared(top) else ""
        self._mask = flags.CREATE | flags.DELETE | flags.MOVED_FROM | flags.MOVED_TO | flags.MOVE_SELF | flags.ATTRIB
        self._mask |= flags.MODIFY | flags.CLOSE_WRITE | flags.DONT_FOLLOW | flags.ONLYDIR | flags.EXCL_UNLINK
        self._overflow, self._removed = flags.Q_OVERFLOW, flags.IGNORED
        self._inotify, self._on_change, self._on_rename = INotify(), on_change, on_rename
        self._moved_from = flags.MOVED_FROM
        self._moving: dict[int, str] = {}
        """By cookie, the old paths of the last renames whose other ends have not come. Two renames may interleave."""
        self._modified, self._closed, self._touched = flags.MODIFY, flags.CLOSE_WRITE, flags.ATTRIB
        self._start = os.path.join(top, "")
        self._writes: dict[str, tuple[bool, float]] = {}
        """By path, whether the file counts as open, and until when."""
        self._paths: dict[int, str] = {}
        self._watches: dict[str, int] = {}
        asyncio.get_running_loop().add_reader(self._inotify.fileno(), self._read)

    def enter(self, path: str, place: str) -> None:
        """A directory that has been renamed keeps its watch, which now stands for the new path."""
        with suppress(ValueError):  # It was closed during the scan.
            if self._watches.get(path) != (watch := self._inotify.add_watch(place, self._mask)):
                self.leave(path)
            self._paths[watch], self._watches[path] = path, watch

    def leave(self, path: str) -> None:
        if self._paths.get(watch := self._watches.pop(path, -1)) == path:
            del self._paths[watch]
            with suppress(OSError, ValueError):  # A deleted directory's has gone by itself.
                self._inotify.rm_watch(watch)

    def is_being_written(self, place: str) -> bool | None:
        is_open, until = self._writes.get(fold(place.removeprefix(self._start)), (False, -math.inf))
        return is_open if system.now() < until else None

    def is_alive(self) -> bool:
        return True

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._inotify.fileno())
        self._inotify.close()

    def _read(self) -> None:
        for event in self._inotify.read(timeout=0):
            if event.mask & self._overflow:
                self._writes = {}
                self._on_change(TOP)
            elif not event.mask & self._removed and (path := self._paths.get(event.wd)) is not None:
                path = child_of(path, fold(event.name)) if event.name else path
                if event.mask & self._moved_from:
                    self._moving[event.cookie] = path
                    if len(self._moving) > _MOST_MOVING:
                        del self._moving[next(iter(self._moving))]
                    self._on_rename(path, ELSEWHERE)
                elif event.cookie in self._moving:
                    self._on_rename(self._moving.pop(event.cookie), path)
                self._note_write(path, event.mask)
                self._on_change(path)

    def _note_write(self, path: str, mask: int) -> None:
        if len(self._writes) > _MOST_WRITES:
            self._writes = {}
        if mask & (self._modified | self._closed):
            is_open = not mask & self._closed
            self._writes[path] = is_open, system.now() + (OPEN_S if is_open else CLOSED_S)
        elif not mask & self._touched:
            self._writes.pop(path, None)


class WholeTree:
    """For Windows and macOS, where one watch covers a tree, and costs the same whatever that holds."""

    def __init__(self, top: Path, on_change: Callable[[str], None], on_rename: Callable[[str, str], None]) -> None:
        from watchdog import events
        from watchdog.observers import Observer

        self.doubt = "" if sys.platform == "win32" else "this system does not tell when it has lost notices of changes"
        loop, start = asyncio.get_running_loop(), os.path.join(top, "")

        class Handler(events.FileSystemEventHandler):
            def on_any_event(self, event: events.FileSystemEvent) -> None:
                places = map(os.fsdecode, filter(None, (event.src_path, event.dest_path)))
                paths = [fold(at[len(start) :].replace(os.sep, "/")) if at.startswith(start) else TOP for at in places]
                if len(paths) == 2:
                    loop.call_soon_threadsafe(on_rename, paths[0], paths[1])
                for path in paths:
                    loop.call_soon_threadsafe(on_change, path)

        wanted: list[type[events.FileSystemEvent]] = [events.EventsLostEvent, events.FileSystemMovedEvent]
        wanted += events.FileCreatedEvent, events.FileDeletedEvent, events.FileModifiedEvent, events.FileAttribEvent
        wanted += events.DirCreatedEvent, events.DirDeletedEvent
        self._observer = Observer()
        self._observer.schedule(Handler(), str(top), recursive=True, event_filter=wanted)
        self._observer.start()

    def enter(self, path: str, place: str) -> None:
        pass

    def leave(self, path: str) -> None:
        pass

    def is_being_written(self, place: str) -> None:
        return None

    def is_alive(self) -> bool:
        """An error in one of the library's threads only ends that thread."""
        return all(thread.is_alive() for thread in (self._observer, *self._observer.emitters))

    def close(self) -> None:
        self._observer.stop()
        self._observer.join()


NATIVE: type[Notifier] = Inotify if sys.platform == "linux" else WholeTree


def _is_shared(top: Path) -> bool:
    """Linux hears only of what this machine changes."""
    return any(kind == "fuse" or kind.startswith(_SHARED_DISKS) for kind, *_ in disks_of(top))
