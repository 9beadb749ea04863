"""How SQLite and DuckDB name, begin and lock their files. See https://sqlite.org/fileformat.html.

A database's *side files* are its logs and the index of its log. The programs find each by the ending of its name.
"""

import os
from collections.abc import Awaitable, Callable

SQLITE_MAGIC = b"SQLite format 3\0"
START_BYTES = 19
"""So much of a file tells whether it is a database, and in which mode."""
HEADER_BYTES = 32
"""So much of a SQLite database tells its size."""
_WAL_MODE = b"\2"
_DUCKDB_MAGIC, _DUCKDB_OFFSET = b"DUCK", 8

DUCKDB_LOGS = ".wal", ".wal.checkpoint", ".wal.recovery"
"""The second has the commits that are made during a checkpoint, and the third joins the two after a crash."""
JOURNAL, WAL = "-journal", "-wal"
WALS = WAL, *DUCKDB_LOGS
LOGS = JOURNAL, *WALS
LOG_INDEX = "-shm"
"""SQLite makes this anew from the log."""
_LOGS = {
    WAL: (b"\x37\x7f\x06\x82", b"\x37\x7f\x06\x83"),
    JOURNAL: (bytes.fromhex("d9d505f920a163d7"),),
    **dict.fromkeys(DUCKDB_LOGS, (bytes.fromhex("6400626500"),)),
}
"""How each starts while the database needs it. SQLite empties or zeroes a finished one."""
_SIDE_FILES = _LOGS | {LOG_INDEX: ((3007000).to_bytes(4, "little"), (3007000).to_bytes(4, "big"))}
_NAMES_CHECKPOINT = slice(6, 8), b"\x66\0"
"""The field with which a DuckDB log begins to say which database and checkpoint it follows."""
_SMALLEST_PAGE_BYTES = 512
_WAL_HEADER_BYTES, _FRAME_HEADER_BYTES = 32, 24
LOCK_BYTES = range(1 << 30, (1 << 30) + 512)
INDEX_LOCK_BYTES = range(120, 129)


def starts_database(start: bytes) -> bool:
    return start == SQLITE_MAGIC or start[_DUCKDB_OFFSET:][: len(_DUCKDB_MAGIC)] == _DUCKDB_MAGIC


def is_wal_database(start: bytes) -> bool:
    return start.startswith(SQLITE_MAGIC) and start[START_BYTES - 1 : START_BYTES] == _WAL_MODE


def stated_size(header: bytes) -> int:
    """The size that a SQLite database has according to its first bytes, or 0 if they do not say."""
    if len(header) < HEADER_BYTES or not header.startswith(SQLITE_MAGIC):
        return 0
    page_bytes = int.from_bytes(header[16:18], "big")
    return int.from_bytes(header[28:32], "big") * (1 << 16 if page_bytes == 1 else page_bytes)


class WalWriter:
    """Follows SQLite's writes to a WAL, which the kernel may split anywhere.

    A transaction ends with a frame that gives the database's size. If it has overwritten frames of its own, SQLite
    writes that one without a salt or checksum, and completes the transaction by writing the frame's header again.
    """

    def __init__(self) -> None:
        self._start = b""
        self._last_write_end = 0
        """Where the write will end that completes such a transaction."""

    async def has_committed(self, offset: int, length: int, read: Callable[[int, int], Awaitable[bytes]]) -> bool:
        """Whether this write, which has been made, has completed a transaction."""
        end = offset + length
        if offset < _WAL_HEADER_BYTES or not self._start:
            self._start, self._last_write_end = await read(0, _WAL_HEADER_BYTES), 0
        if end <= _WAL_HEADER_BYTES or not self._start.startswith(_LOGS[WAL]):
            return False
        if end == self._last_write_end:
            self._last_write_end = 0
            return True
        frame_bytes = _FRAME_HEADER_BYTES + int.from_bytes(self._start[8:12], "big")
        if (end - _WAL_HEADER_BYTES) % frame_bytes:
            return False
        header = await read(end - frame_bytes, _FRAME_HEADER_BYTES)
        is_last, has_checksum = any(header[4:8]), any(header[8:])
        self._last_write_end = end - frame_bytes + _FRAME_HEADER_BYTES if is_last and not has_checksum else 0
        return is_last and has_checksum


def is_live(name: str, start: bytes | None) -> bool:
    """Whether this side file holds something that would be played into its database."""
    return (start or b"").startswith(_LOGS.get(_ending_of(name), ()))


def database_of(name: str) -> str:
    """The database whose side file would have this name or path, if there could be one."""
    database = name.removesuffix(ending) if (ending := _ending_of(name)) else ""
    return database if os.path.basename(database) else ""


def _ending_of(name: str) -> str:
    return next(filter(name.endswith, _SIDE_FILES), "")


def side_files_of(name: str) -> list[str]:
    return [name + ending for ending in _SIDE_FILES]


def is_side_file(name: str, start: bytes | None, database_start: bytes | None) -> bool:
    """By how the two start, so that `travel-journal` is an ordinary file. None stands for no file."""
    if (start or b"").startswith(_SIDE_FILES[ending := _ending_of(name)]):
        return True
    if ending in DUCKDB_LOGS:
        return is_duckdb(database_start) and not start
    if database_start == SQLITE_MAGIC:
        return True
    if name.endswith(JOURNAL) and start == bytes(len(SQLITE_MAGIC)):
        return True  # In the mode PERSIST, SQLite zeroes the header, and leaves the pages.
    return _is_blank(database_start) and _is_blank(start)


def names_its_checkpoint(start: bytes) -> bool:
    """Whether DuckDB refuses to play this log into a later state of its database. Its older releases do not."""
    return start[_NAMES_CHECKPOINT[0]] == _NAMES_CHECKPOINT[1]


def may_start_database(start: bytes | None) -> bool:
    return starts_database(start or b"") or _is_blank(start)


def is_duckdb(start: bytes | None) -> bool:
    return start != SQLITE_MAGIC and starts_database(start or b"")


def has_whole_pages(size: int) -> bool:
    return size > 0 and size % _SMALLEST_PAGE_BYTES == 0


def _is_blank(start: bytes | None) -> bool:
    """As both files are during a database's first transaction."""
    return start is not None and not any(start[:8])
