"""Which process runs on a server's folder.

The process holds a lock on a file with its id in it. The kernel drops the lock when the process dies, so an id that
is read under a held lock is never that of a zombie or of a stranger who was given the number later. Taking
that lock and looking at it both happen under a brief lock on the folder, so nobody sees the id of an earlier run.
"""

import os
from pathlib import Path

from tenfold.config.private import locked
from tenfold.errors import TenfoldError

LOCK_FILE = "running.pid"


def lock_for_this_process(folder: Path) -> None:
    """Marks the folder as in use until this process ends."""
    with locked(folder):
        lock = os.open(folder / LOCK_FILE, os.O_RDWR | os.O_CREAT, 0o600)
        if _try_lock(lock):
            os.pwrite(lock, b"%-10d\n" % os.getpid(), 0)
            return
        os.close(lock)
    raise TenfoldError(f"the server in {folder} is already running, as process {running_pid(folder)}")


def running_pid(folder: Path) -> int | None:
    """The id of the process that uses the folder, whether it is running or paused."""
    try:
        with locked(folder), (folder / LOCK_FILE).open("rb") as lock:
            return None if _try_lock(lock.fileno()) else last_pid(folder)
    except FileNotFoundError:
        return None


def last_pid(folder: Path) -> int | None:
    """The id of the process that last ran on the folder, which may be dead."""
    try:
        return int((folder / LOCK_FILE).read_bytes() or 0) or None
    except FileNotFoundError:
        return None


def _try_lock(file: int) -> bool:
    import fcntl  # Windows lacks it, and runs no servers.

    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
