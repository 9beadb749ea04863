"""Linux and macOS."""

import asyncio
import fcntl
import os
import resource
import select
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO

from tenfold.base.system import attributes

# Linux's monotonic clock stops while the machine is suspended; macOS has no CLOCK_BOOTTIME and its clock goes on.
_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


now: Callable[[], float] = partial(time.clock_gettime, _CLOCK)
"""Seconds on a clock that never steps and that counts through suspension."""


def share_one_heap() -> None:
    """Before any thread starts. glibc would give each its own heap, which keeps as much as it has ever held."""
    import ctypes

    arena_max = -8
    with suppress(AttributeError):  # Only glibc has this.
        ctypes.CDLL(None).mallopt(arena_max, 1)


def new_event_loop() -> asyncio.AbstractEventLoop:
    import uvloop

    return uvloop.new_event_loop()


def most_descriptors() -> int:
    """How many files and sockets this process may have open."""
    soft, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return sys.maxsize if soft == resource.RLIM_INFINITY else soft


def on_stop_signals(stop: Callable[[], None]) -> None:
    """Have the running loop call `stop` when the user or the system asks this process to end."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # nohup
            asyncio.get_running_loop().add_signal_handler(number, stop)


def mode_of(found: os.stat_result) -> int:
    """The mode that a local file's copy on the grid gets."""
    return found.st_mode


def is_private(path: Path) -> bool:
    """Whether only its owner and the machine's administrators can use it."""
    return not path.stat().st_mode & 0o077


def make_private(path: Path) -> None:
    path.chmod(0o700 if path.is_dir() else 0o600)


def command_to_make_private(folder: Path) -> str:
    import shlex

    return f"chmod -R go= {shlex.quote(str(folder))}"


def copy_permissions(source: str, target: str, descriptor: int) -> None:
    """As far as this user may. `descriptor` has `target` open."""
    attributes.take_over(descriptor, source)


def replace(source: str | Path, target: str | Path) -> None:
    """Rename in one step, even while others have `target` open."""
    os.replace(source, target)


def sync_folder(path: Path) -> None:
    """Put the changes to its names on disk."""
    with _opened(path) as folder:
        os.fsync(folder)


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Waits for other processes that change this folder."""
    with _opened(path) as folder:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield


def lock_or_raise(descriptor: int) -> None:
    """Locks a file until it is closed. Others can still read it. Raises OSError if one of them has the lock."""
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def can_seek(file: IO[bytes]) -> bool:
    return file.seekable()


def wait_for_input(descriptor: int, timeout_s: float) -> bool:
    """Whether to read now."""
    poll = select.poll()
    poll.register(descriptor, select.POLLIN)
    return bool(poll.poll(timeout_s * 1000))


def fault_in_name(name: str) -> str | None:
    """Why a name from the grid cannot be that of a local file, in its folder and nowhere else."""
    return "it is not one name" if name in ("", ".", "..") or "/" in name else None


@contextmanager
def _opened(path: Path) -> Iterator[int]:
    folder = os.open(path, os.O_RDONLY)
    try:
        yield folder
    finally:
        os.close(folder)


def kill_with_children(pid: int) -> None:
    """Ends a process that was started in a new session, and all that it has started."""
    with suppress(ProcessLookupError, PermissionError):  # macOS gives the second if only zombies are left.
        os.killpg(pid, signal.SIGKILL)
