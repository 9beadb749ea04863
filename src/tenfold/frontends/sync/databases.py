"""SQLite databases, whose content is spread over several files while a program is writing to them."""

import os
from contextlib import suppress

COMPANIONS = "-wal", "-shm", "-journal"
_MAGIC = b"SQLite format 3\0"


def is_companion(path: str) -> bool:
    """Whether SQLite keeps this file for a database beside it. A database is empty until its first commit."""
    return path.endswith(COMPANIONS) and _start_of(path.rpartition("-")[0]) in (_MAGIC, b"")


def is_unfinished(path: str) -> bool:
    """Whether this is a database that is incomplete without its log. SQLite empties or zeroes a finished one."""
    logs = (path + ending for ending in ("-wal", "-journal"))
    return any(any(_start_of(log) or b"") and is_companion(log) for log in logs)


def _start_of(path: str) -> bytes | None:
    if os.path.isfile(path):
        with suppress(OSError), open(path, "rb") as file:
            return file.read(len(_MAGIC))
    return None
