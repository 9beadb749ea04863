"""What a gateway remembers across restarts: how much of each allowance is spent, and which links its host has blocked.

A charge is on record before the bytes are fetched. Only a power cut can lose some, and then just the last few.
"""

import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from tenfold.errors import BadInputError, TenfoldError

LEDGER_FILE = "gateway.db"
_FORMAT = 1
_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS spent (account TEXT PRIMARY KEY, bytes INTEGER NOT NULL, until_s INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS blocked (record BLOB PRIMARY KEY);
PRAGMA user_version = {_FORMAT};
"""
_ADD = "INSERT INTO spent VALUES (?, ?, ?) ON CONFLICT (account) DO UPDATE SET bytes = bytes + excluded.bytes"
_LATEST_S = 1 << 62


class Account(NamedTuple):
    name: str
    most_bytes: int
    until_s: int
    """When it can be forgotten."""
    when_spent: str
    """What the link's holder is told."""


class SpentError(TenfoldError):
    pass


class Ledger:
    """Several processes may have it open."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / LEDGER_FILE
        with self._errors():
            self._db = sqlite3.connect(self._path)
            if self._db.execute("PRAGMA user_version").fetchone()[0] > _FORMAT:
                raise BadInputError(f"{self._path} needs a newer release of Tenfold")
            self._db.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; {_SCHEMA}")

    def close(self) -> None:
        self._db.close()

    def spent(self, name: str) -> int:
        with self._errors():
            row = self._db.execute("SELECT bytes FROM spent WHERE account = ?", [name]).fetchone()
        return int(row[0]) if row else 0

    def check(self, charges: Sequence[tuple[Account, int]]) -> None:
        for account, amount in charges:
            if amount > 0 and self.spent(account.name) + amount > account.most_bytes:
                raise SpentError(account.when_spent)

    def charge(self, charges: Sequence[tuple[Account, int]]) -> None:
        """All of them or none. A negative amount is given back."""
        with self._errors(), self._db:
            self._db.execute("BEGIN IMMEDIATE")
            self.check(charges)
            self._db.executemany(_ADD, [(one.name, amount, min(one.until_s, _LATEST_S)) for one, amount in charges])

    def has_ended(self, now_s: int) -> bool:
        """Whether any account has."""
        with self._errors():
            return bool(self._db.execute("SELECT 1 FROM spent WHERE until_s < ?", [now_s]).fetchone())

    def forget_ended(self, now_s: int) -> None:
        with self._errors(), self._db:
            self._db.execute("DELETE FROM spent WHERE until_s < ?", [now_s])

    def is_blocked(self, record: bytes) -> bool:
        with self._errors():
            return bool(self._db.execute("SELECT 1 FROM blocked WHERE record = ?", [record]).fetchone())

    def set_blocked(self, record: bytes, is_blocked: bool) -> None:
        change = "INSERT OR IGNORE INTO blocked VALUES (?)" if is_blocked else "DELETE FROM blocked WHERE record = ?"
        with self._errors():
            self._db.execute("PRAGMA synchronous = FULL")
            with self._db:
                self._db.execute(change, [record])

    @contextmanager
    def _errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise TenfoldError(f"{self._path}: {error}") from None
