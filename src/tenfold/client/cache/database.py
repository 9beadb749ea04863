"""The device folder's database: small tables of bytes by key, shared by all of the device's processes.

Nothing in it is needed for a right answer. So it is never synced, a process does not wait long for another's lock, and
if it cannot be read or written the device just remembers less.
"""

import contextlib
import os
import sqlite3
import zlib
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

FILE = "device.db"
TABLES = "floors", "contents", "sessions", "views", "notes"
_BUSY_S = 0.1
_CHECK_BYTES = 4


def _checked(key: bytes, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(key)).to_bytes(_CHECK_BYTES) + value


class Database:
    def __init__(self, folder: Path | None) -> None:
        self._path = folder / FILE if folder else None
        self._log_path = f"{self._path}-wal" if folder else ""
        self._connection: sqlite3.Connection | None = None

    def get(self, table: str, key: bytes) -> bytes | None:
        if self._path:
            with self._trying():
                for (row,) in self._connect().execute(f"SELECT value FROM {table} WHERE key = ?", (key,)).fetchall():
                    if isinstance(row, bytes) and row == _checked(key, value := row[_CHECK_BYTES:]):
                        return value
        return None

    def mark(self) -> object:
        """Nearly always differs once any process has changed the database. It costs a tenth of a query."""
        try:
            log = os.stat(self._log_path)
        except OSError:
            return object()
        return log.st_mtime_ns, log.st_size

    def put(self, table: str, rows: Mapping[bytes, bytes | None]) -> None:
        """Inside `changing`. None removes a row."""
        for key, value in rows.items():
            if value is None:
                self._connect().execute(f"DELETE FROM {table} WHERE key = ?", (key,))
            else:
                self._connect().execute(f"REPLACE INTO {table} VALUES (?, ?)", (key, _checked(key, value)))

    def keep_newest(self, table: str, rows: int) -> None:
        """Inside `changing`."""
        query = f"DELETE FROM {table} WHERE rowid <= (SELECT rowid FROM {table} ORDER BY rowid DESC LIMIT 1 OFFSET ?)"
        self._connect().execute(query, (rows,))

    def trim(self, table: str, max_bytes: int) -> None:
        """Inside `changing`. Removes the table's oldest rows while the whole database is larger than that."""
        run = self._connect().execute
        used = "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count,"
        oldest = f"DELETE FROM {table} WHERE rowid IN (SELECT rowid FROM {table} ORDER BY rowid LIMIT 16)"
        while run(f"{used} pragma_page_size").fetchone()[0] > max_bytes and run(oldest).rowcount:
            pass

    def changing(self, change: Callable[[], object]) -> bool:
        """Runs a function in one transaction, alone. Whether that worked."""
        if self._path:
            with self._trying(), self._connect() as connection:
                connection.execute("BEGIN IMMEDIATE")
                change()
                connection.execute("COMMIT")
                return True
        return False

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = self._path = None

    def _connect(self) -> sqlite3.Connection:
        if not self._connection:
            if not self._path:
                raise sqlite3.OperationalError("it has been found damaged")
            # Closing a descriptor of an existing file would drop the locks of this process's other connections.
            with contextlib.suppress(FileExistsError):
                os.close(os.open(self._path, os.O_CREAT | os.O_EXCL, 0o600))
            connection = sqlite3.connect(self._path, timeout=_BUSY_S, isolation_level=None)
            tables = (f"CREATE TABLE IF NOT EXISTS {table} (key BLOB PRIMARY KEY, value BLOB);" for table in TABLES)
            connection.executescript("PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL;" + "".join(tables))
            self._connection = connection
        return self._connection

    @contextlib.contextmanager
    def _trying(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.OperationalError, OSError):
            pass  # It is locked, or the folder is read-only or full.
        except (sqlite3.DatabaseError, UnicodeDecodeError):  # The second comes of a message that quotes damaged text.
            # The next process begins a new one.
            path = self._path
            self.close()
            for suffix in ("", "-wal", "-shm") if path else ():
                with contextlib.suppress(OSError):
                    os.unlink(f"{path}{suffix}")
