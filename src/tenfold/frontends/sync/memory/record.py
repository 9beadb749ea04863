"""The database of a synced folder: the tree as it was last synced, and the attempts since. It holds no cap or content.

Each change is committed as it is made, so it outlasts the process. A power cut may undo those since the last `flush`.
That is safe, as is losing the whole database: what both sides seem to have changed is compared, never deleted.
But any change may reach the disk at once, so the files that it describes must be there first.
"""

import hashlib
import os
import sqlite3
import sys
import zlib
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import astuple, replace

from tenfold.client.directory.entry import Kind, mark_of
from tenfold.errors import BadInputError, TenfoldError
from tenfold.frontends.sync.memory import legacy
from tenfold.frontends.sync.trees import Attempt, Local, Remote, Synced, Times, Tree, is_unknown, is_within

FORMAT = 3
RECORD_FILE = "synced.db"
MOST_PAST = 200_000
"""So many contents that paths have had are remembered at a start, each by a short hash."""
_TABLES = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS synced (path TEXT PRIMARY KEY, node BLOB) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS attempts (path TEXT, attempt BLOB, PRIMARY KEY (path, attempt));
CREATE TABLE IF NOT EXISTS notes (key TEXT PRIMARY KEY, value BLOB);
CREATE TABLE IF NOT EXISTS times (path TEXT PRIMARY KEY, times BLOB) WITHOUT ROWID;
DELETE FROM times WHERE path NOT IN (SELECT path FROM synced);
CREATE TABLE IF NOT EXISTS past (content BLOB UNIQUE);
DELETE FROM past WHERE rowid <= (SELECT max(rowid) FROM past) - {MOST_PAST};
CREATE TABLE IF NOT EXISTS unknown_past (path TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS unsettled (path TEXT PRIMARY KEY, is_changed INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS file_ids (identity TEXT PRIMARY KEY, file_id TEXT) WITHOUT ROWID;
PRAGMA user_version = {FORMAT};
"""
_ALL_COLUMNS = """
SELECT synced.path, node, attempts.path, attempt, key, value, times.path, times, content, unknown_past.path,
unsettled.path, is_changed, identity, file_id FROM synced, attempts, notes, times, past, unknown_past, unsettled,
file_ids LIMIT 0
"""
"""It fails if damage has changed a table, which no later statement must be the first to find."""
_KINDS = {kind.value: kind for kind in Kind}
_T = TypeVar("_T")


def _encode(node: Synced) -> bytes:
    sides = [(side.kind.value, *astuple(side)[1:]) for side in (node.local, node.remote)]
    return msgspec.msgpack.encode([*sides, zlib.crc32(msgspec.msgpack.encode(sides))])


def _decode(raw: bytes) -> Synced:
    """Before format 3 a row had no checksum, and did not say whether it was a link's."""
    (kind, *local), (remote_kind, *remote), *checksum = row = msgspec.msgpack.decode(raw)
    if checksum not in ([], [zlib.crc32(msgspec.msgpack.encode(row[:2]))]):
        raise ValueError
    return Synced(Local(_KINDS[kind], *local), Remote(_KINDS[remote_kind], *remote))


def _decode_times(raw: bytes) -> Times:
    local, remote = msgspec.json.decode(raw)
    return Times(local, local if remote == local else remote)  # One object.


def _encode_attempt(attempt: Attempt) -> bytes:
    sent = attempt.sent and (attempt.sent.kind.value, *astuple(attempt.sent)[1:])
    agreed = attempt.agreed and _encode(attempt.agreed)
    rest = attempt.trashed, attempt.followed, attempt.is_copied
    return msgspec.msgpack.encode([sent, attempt.to, attempt.executable, agreed, *rest])


def _decode_attempt(raw: bytes) -> Attempt:
    sent, to, executable, agreed, *rest = msgspec.msgpack.decode(raw)
    return Attempt(sent and Local(Kind(sent[0]), *sent[1:]), to, executable, agreed and _decode(agreed), *rest)


def _on_grid(node: Synced | None) -> Remote | None:
    return node.remote if node else None


def _past(path: str, digest: bytes) -> bytes:
    return hashlib.sha256(path.encode() + b"\0" + digest).digest()[:8]


def _update(table: dict[str, _T], changes: Mapping[str, _T | None]) -> None:
    for path, value in changes.items():
        if value:
            table[path] = value
        else:
            table.pop(path, None)


def _inode(path: Path) -> int:
    with suppress(FileNotFoundError):
        return os.stat(path).st_ino
    return 0


def _code_of(error: sqlite3.Error) -> int:
    """The primary result code. Python gives none with its own errors, such as for text that is not UTF-8."""
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF


class UnwritableError(TenfoldError):
    """The disk is full or failing, which may pass."""


class DamagedError(TenfoldError):
    def __init__(self, path: Path) -> None:
        super().__init__(
            f"{path} is damaged. Delete it and start again: both sides are then compared, and nothing is lost"
        )


class Record:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._log = path.with_name(f"{path.name}-wal")
        self.written_ns = max((file.stat().st_mtime_ns for file in (path, self._log) if file.exists()), default=0)
        """When it last changed before it was opened."""
        with suppress(DamagedError):  # A backup takes the database and its log at different moments, which may not fit.
            self._open()
            return
        self._open()

    def _open(self) -> None:
        """If it is damaged, its log is dropped, which loses no more than a power cut may."""
        self._connection = sqlite3.connect(self.path, isolation_level=None)
        self._run = self._connection.execute
        self._flushed, self.is_restored = 0, False
        self.inode, self._log_inode = _inode(self.path), _inode(self._log)
        try:
            self._load()
        except DamagedError:
            self.close()
            raise
        self.inode, self._log_inode = _inode(self.path), _inode(self._log)

    def _load(self) -> None:
        with self._explaining(), self._reading_anything():
            self._run("PRAGMA locking_mode = EXCLUSIVE")  # It then needs no shared memory, which some disks lack.
            (written_in,) = self._run("PRAGMA user_version").fetchone()
        if written_in > FORMAT:
            raise BadInputError(f"{self.path} was written by a newer release of Tenfold")
        with self._explaining(), self._reading_anything():
            if self._run("PRAGMA integrity_check(1)").fetchone() != ("ok",):
                raise self._damaged()
            legacy.note_unknown_pasts(self._connection, written_in)
            self._connection.executescript(_TABLES)
            self._run(_ALL_COLUMNS)
            self.synced = Tree[Synced]()
            with closing(self._run("SELECT * FROM synced")) as rows:  # An open cursor would keep the file locked.
                for path, raw in rows:
                    self.synced[path] = _decode(raw)
            self.unsettled = {sys.intern(path): bool(one) for path, one in self._run("SELECT * FROM unsettled")}
            """See `bookmark.py`."""
            self.times = {sys.intern(path): _decode_times(raw) for path, raw in self._run("SELECT * FROM times")}
            self.notes: dict[str, bytes] = dict(self._run("SELECT * FROM notes"))
            self._file_ids: dict[str, str] = dict(self._run("SELECT * FROM file_ids"))
            self.attempts: dict[str, list[Attempt]] = {}
            for path, raw in self._run("SELECT * FROM attempts ORDER BY rowid"):
                self.attempts.setdefault(path, []).append(_decode_attempt(raw))

    @property
    def is_replaced(self) -> bool:
        return self.is_restored or (_inode(self.path), _inode(self._log)) != (self.inode, self._log_inode)

    @property
    def is_flushed(self) -> bool:
        return self._flushed == self._connection.total_changes

    def has_had(self, path: str, digest: bytes) -> bool:
        """Whether a file with that content was once synced at this path, where a restore would put it back."""
        with self._explaining():
            return bool(self._run("SELECT 1 FROM past WHERE content = ?", (_past(path, digest),)).fetchone())

    def has_unknown_past(self, path: str) -> bool:
        """Whether `has_had` may miss some of its contents. See `legacy.py`."""
        with self._explaining():
            return bool(self._run("SELECT 1 FROM unknown_past WHERE path = ?", (path,)).fetchone())

    def note_saved(self, path: str) -> None:
        with self._explaining():
            self._run("DELETE FROM unknown_past WHERE path = ?", (path,))

    def put(self, nodes: Mapping[str, Synced | None]) -> None:
        """All of these or none. None forgets a path.

        That ends the paths' attempts. The notice of a deletion does not, since a save may still arrive ahead of it.
        """
        ended = (path for path, node in nodes.items() if not (node and is_unknown(node.local.content)))
        self._write(nodes, {path: [] for path in ended if path in self.attempts})

    def file_id(self, identity: str) -> str:
        """The `Entry.file_id` of what had that identity."""
        return self._file_ids.get(identity) or mark_of(bytes.fromhex(identity))

    def note_file_ids(self, file_ids: Mapping[str, str]) -> None:
        """By identity, for what has had fresh keys. So it is known again after any number of further ones."""
        if new := {identity: one for identity, one in file_ids.items() if one != self.file_id(identity)}:
            with self._explaining(), self._connection:
                self._run("BEGIN")
                self._connection.executemany("REPLACE INTO file_ids VALUES (?, ?)", new.items())
            self._file_ids |= new

    def forget_file_ids(self, but: Iterable[str]) -> None:
        """Those of synced paths stay too."""
        if not self._file_ids:
            return
        if unused := self._file_ids.keys() - {*but, *(was.remote.identity for was in self.synced.values())}:
            with self._explaining(), self._connection:
                self._run("BEGIN")
                self._connection.executemany("DELETE FROM file_ids WHERE identity = ?", zip(unused))
            _update(self._file_ids, dict.fromkeys(unused))

    def rekey(self, identities: Mapping[str, str]) -> None:
        """By path. They are the same files, so their attempts stand."""
        pairs = ((path, self.synced[path]) for path in identities)
        self._write({at: Synced(was.local, replace(was.remote, identity=identities[at])) for at, was in pairs}, {})

    def move(self, top: str, to: str | None, begun: Sequence[Attempt] = ()) -> dict[str, Synced]:
        """Gives a path and all under it a new place, or with None forgets them. Returns them as they were.

        The attempts that are `begun` are noted for the old path in the same commit.
        """
        old = {path: self.synced[path] for path in (top, *self.synced.under(top)) if path in self.synced}
        nodes: dict[str, Synced | None] = dict.fromkeys(old)
        attempts: dict[str, list[Attempt]] = {path: [] for path in self.attempts if is_within(path, [top])}
        if to:
            nodes |= {to + path[len(top) :]: node for path, node in old.items()}
            carried = {to + at[len(top) :]: [one for one in self.attempts[at] if not one.to] for at in attempts}
            attempts |= {path: [] for path in nodes if path in self.attempts} | carried
        times = {to + path[len(top) :]: self.times[path] for path in old.keys() & self.times.keys()} if to else {}
        self._write(nodes, attempts | {top: list(begun)} if begun else attempts)
        self.put_times(times)
        return old

    def settle_all_but(self, paths: set[str], key: str, note: bytes) -> None:
        """Together with a note."""
        unsettled = dict.fromkeys(paths, False)
        if (unsettled, note) != (self.unsettled, self.notes.get(key)):
            with self._explaining(), self._connection:
                self._run("BEGIN")
                for path in self.unsettled.keys() - paths:
                    self._run("DELETE FROM unsettled WHERE path = ?", (path,))
                for pair in unsettled.items() - self.unsettled.items():
                    self._run("REPLACE INTO unsettled VALUES (?, ?)", pair)
                self._run("REPLACE INTO notes VALUES (?, ?)", (key, note))
            self.unsettled, self.notes[key] = unsettled, note

    def put_times(self, times: Mapping[str, Times | None]) -> None:
        """They go when their paths are forgotten."""
        if times:
            with self._explaining(), self._connection:
                self._run("BEGIN")
                self._write_times(times)
            _update(self.times, times)

    def _write_times(self, times: Mapping[str, Times | None]) -> None:
        for path, one in times.items():
            if one:  # As text, since SQLite's numbers end in the year 2262.
                self._run("REPLACE INTO times VALUES (?, ?)", (path, msgspec.json.encode(one)))
            else:
                self._run("DELETE FROM times WHERE path = ?", (path,))

    def forget_missing(self, present: Container[str]) -> None:
        """So that what the folder lacks is fetched, and not taken for deleted."""
        self.put({path: None for path in (*self.synced, *self.attempts) if path not in present})

    def doubt_deletions(self, present: Container[str]) -> None:
        """So that what either side lacks is copied to it. A path's doubt ends when the two sides next agree on it."""
        self.forget_missing(present)
        rows = ((path, was) for path, was in self.synced.items() if path)
        self._write({path: Synced(was.local, replace(was.remote, is_unproven=True)) for path, was in rows}, {})

    def begin(self, path: str, attempt: Attempt) -> None:
        """If the outcome is never recorded, this lets the device tell its own change from a colleague's."""
        if attempt not in self.attempts.get(path, ()):
            with self._explaining():
                self._add_attempt(path, attempt)
            self.attempts.setdefault(path, []).append(attempt)

    def forget_attempts(self, path: str) -> None:
        self._write({}, {path: []})

    def _add_attempt(self, path: str, attempt: Attempt) -> None:
        self._run("REPLACE INTO attempts VALUES (?, ?)", (path, _encode_attempt(attempt)))

    def _write(self, nodes: Mapping[str, Synced | None], attempts: Mapping[str, list[Attempt]]) -> None:
        unsettled = [at for at, node in nodes.items() if _on_grid(node) != _on_grid(self.synced.get(at))]
        timeless = dict.fromkeys(path for path, node in nodes.items() if not node and path in self.times)
        with self._explaining(), self._connection:
            self._run("BEGIN")
            self._write_times(timeless)
            self._connection.executemany("REPLACE INTO unsettled VALUES (?, 1)", zip(unsettled))
            for path, node in nodes.items():
                was = self.synced.get(path)
                if was and was.local.kind is Kind.FILE and not (node and node.local.content == was.local.content):
                    self._run("REPLACE INTO past VALUES (?)", (_past(path, was.local.content),))
                if node:
                    self._run("REPLACE INTO synced VALUES (?, ?)", (path, _encode(node)))
                else:
                    self._run("DELETE FROM synced WHERE path = ?", (path,))
            for path, left in attempts.items():
                self._run("DELETE FROM attempts WHERE path = ?", (path,))
                for attempt in left:
                    self._add_attempt(path, attempt)
        self.unsettled |= dict.fromkeys(unsettled, True)
        _update(self.synced, nodes)
        _update(self.times, timeless)
        _update(self.attempts, attempts)

    def note(self, key: str, value: bytes | None) -> None:
        with self._explaining():
            if value is None:
                self._run("DELETE FROM notes WHERE key = ?", (key,))
                self.notes.pop(key, None)
            else:
                self._run("REPLACE INTO notes VALUES (?, ?)", (key, value))
                self.notes[key] = value

    def flush(self) -> None:
        if not self.is_flushed:
            with self._explaining():
                self._run("PRAGMA wal_checkpoint")
            self._flushed = self._connection.total_changes

    def close(self) -> None:
        """If a restore has reached it, the log that this process has open must not be played into what that brought."""
        with suppress(OSError):
            if (self.is_restored or _inode(self.path) != self.inode) and _inode(self._log) == self._log_inode:
                os.truncate(self._log, 0)
        self._connection.close()

    @contextmanager
    def _explaining(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            if (code := _code_of(error)) in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise self._damaged() from None
            if isinstance(error, sqlite3.OperationalError) and code != sqlite3.SQLITE_ERROR:
                raise UnwritableError(f"{self.path} cannot be used: {error}") from None
            raise

    @contextmanager
    def _reading_anything(self) -> Iterator[None]:
        """While the file is opened, a missing column or a row that makes no sense is damage. Later it is a bug."""
        try:
            yield
        except sqlite3.OperationalError as error:
            if _code_of(error) != sqlite3.SQLITE_ERROR:
                raise
            raise DamagedError(self.path) from None
        except (sqlite3.IntegrityError, msgspec.DecodeError, ValueError, TypeError, LookupError):
            raise self._damaged() from None

    def _damaged(self) -> DamagedError:
        self.is_restored = True  # Most likely, and its log must not be played into it in any case.
        return DamagedError(self.path)
