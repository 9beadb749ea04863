"""The database of a synced folder: the tree as it was last synced. It holds no cap and no content.

Each change is committed as it is made, so it outlasts the process. A power cut may undo those since the last `flush`.
That is safe, as is losing the whole database: what both sides seem to have changed is compared, never deleted.
"""

import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from tenfold.client.directory.entry import Kind
from tenfold.errors import BadInputError, TenfoldError
from tenfold.frontends.sync.trees import Local, Remote, Synced

FORMAT = 1
_TABLES = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS synced (path TEXT PRIMARY KEY, node BLOB) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS sent (path TEXT, digest BLOB, PRIMARY KEY (path, digest));
CREATE TABLE IF NOT EXISTS notes (key TEXT PRIMARY KEY, value BLOB);
PRAGMA user_version = {FORMAT};
"""
_WITHIN = "path = ?1 OR (path >= ?1 || '/' AND path < ?1 || '0')"


def _encode(node: Synced) -> bytes:
    return msgspec.msgpack.encode([(side.kind.value, *astuple(side)[1:]) for side in (node.local, node.remote)])


def _decode(raw: bytes) -> Synced:
    (kind, *local), (remote_kind, *remote) = msgspec.msgpack.decode(raw)
    return Synced(Local(Kind(kind), *local), Remote(Kind(remote_kind), *remote))


class UnwritableError(TenfoldError):
    """The disk is full or failing, which may pass."""


class Record:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection = sqlite3.connect(path, isolation_level=None)
        self._run = self._connection.execute
        self._flushed = 0
        with self._explaining():
            self._run("PRAGMA locking_mode = EXCLUSIVE")  # It then needs no shared memory, which some disks lack.
            (written_in,) = self._run("PRAGMA user_version").fetchone()
        if written_in > FORMAT:
            raise BadInputError(f"{path} was written by a newer release of Tenfold")
        with self._explaining():
            self._connection.executescript(_TABLES)
            self.synced = {path: _decode(node) for path, node in self._run("SELECT * FROM synced")}
            self.notes: dict[str, bytes] = dict(self._run("SELECT * FROM notes"))

    def put(self, nodes: Mapping[str, Synced | None]) -> None:
        """All of these or none. None forgets a path."""
        with self._explaining(), self._connection:
            self._run("BEGIN")
            for path, node in nodes.items():
                self._run("DELETE FROM sent WHERE path = ?", (path,))
                if node:
                    self._run("REPLACE INTO synced VALUES (?, ?)", (path, _encode(node)))
                else:
                    self._run("DELETE FROM synced WHERE path = ?", (path,))
        for path, node in nodes.items():
            if node:
                self.synced[path] = node
            else:
                self.synced.pop(path, None)

    def move(self, top: str, to: str | None) -> dict[str, Synced]:
        """Gives a path and all under it a new place, or with None forgets them. Returns them as they were."""
        with self._explaining():
            within = self._run(f"SELECT path FROM synced WHERE {_WITHIN}", (top,))
            old = {path: self.synced[path] for (path,) in within} if top else dict(self.synced)
        self.put(dict.fromkeys(old) | ({to + path[len(top) :]: node for path, node in old.items()} if to else {}))
        return old

    def note_sending(self, path: str, digest: bytes) -> None:
        """If the answer to a save is lost, this lets the device tell its own content from a colleague's."""
        with self._explaining():
            self._run("REPLACE INTO sent VALUES (?, ?)", (path, digest))

    def was_sent(self, path: str, digest: bytes) -> bool:
        with self._explaining():
            return bool(self._run("SELECT 1 FROM sent WHERE path = ? AND digest = ?", (path, digest)).fetchall())

    def note(self, key: str, value: bytes | None) -> None:
        with self._explaining():
            if value is None:
                self._run("DELETE FROM notes WHERE key = ?", (key,))
                self.notes.pop(key, None)
            else:
                self._run("REPLACE INTO notes VALUES (?, ?)", (key, value))
                self.notes[key] = value

    def flush(self) -> None:
        if self._flushed != self._connection.total_changes:
            with self._explaining():
                self._run("PRAGMA wal_checkpoint")
            self._flushed = self._connection.total_changes

    def close(self) -> None:
        self._connection.close()

    @contextmanager
    def _explaining(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.OperationalError as error:
            raise UnwritableError(f"{self._path} cannot be used: {error}") from None
        except (sqlite3.DatabaseError, msgspec.DecodeError, ValueError, TypeError):
            raise TenfoldError(
                f"{self._path} is damaged. Delete it and start again: both sides are then compared, and nothing is lost"
            ) from None
