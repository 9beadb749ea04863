"""Idle sessions, which keep their standing claims, so that a device's next edit of a file needs no new claim.

Two users of one session could sign two versions under one number. So a session is *taken* out of here for as long as
it saves, and only one process can take it from the database. A copy of the device folder must not bring it back, nor
a backup, nor a power cut that undoes the taking. The database's sessions therefore count only while its *seal* fits:
that names this run of the machine and the inode and times of a file, whose times change whenever a session is taken.
Where the system does not name its run, sessions end with their process.
"""

import contextlib
import os
import secrets
from pathlib import Path

import msgspec

from tenfold.client.cache.database import Database
from tenfold.format.statements import Header
from tenfold.protocol.file.saving import Session, StandingClaim

MAX_SESSIONS = 8192
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_SEAL_FILE = "device.seal"

_Stored = tuple[bytes, int, bytes, int, int]


class Sessions:
    def __init__(self, database: Database, folder: Path | None) -> None:
        self._database = database
        self._seal = folder / _SEAL_FILE if folder else None
        self._idle: dict[bytes, Session] = {}

    def take(self, index: bytes) -> Session | None:
        return self._idle.pop(index, None) or self._take_stored(index)

    def put_back(self, index: bytes, session: Session) -> None:
        self._idle[index] = session
        if len(self._idle) > MAX_SESSIONS:
            del self._idle[next(iter(self._idle))]

    def has_claim(self, index: bytes) -> bool:
        """Whether `take` may well give a standing claim."""
        session = self._idle.get(index)
        return bool(session.claim if session else self._database.get("sessions", index))

    def note_current(self, header: Header, wall_us: int) -> None:
        """A read has found this version."""
        if session := self._idle.get(header.index):
            session.claim = session.claim and session.claim.after_reading(header, wall_us)

    def save(self) -> None:
        """Leave the sessions to the next process."""
        idle, self._idle = self._idle, {}
        rows = {
            index: msgspec.msgpack.encode(
                (session.id, session.last_mark, claim.base.raw, claim.sequence, claim.current_us)
            )
            for index, session in idle.items()
            if (claim := session.claim) and claim.base and not claim.base.deleted
        }

        def change() -> None:
            self._renew_seal()
            self._database.put("sessions", rows)
            self._database.keep_newest("sessions", MAX_SESSIONS)

        if rows:
            self._database.changing(change)

    def _take_stored(self, index: bytes) -> Session | None:
        taken: list[bytes | None] = []

        def change() -> None:
            self._renew_seal()
            taken.append(self._database.get("sessions", index))
            self._database.put("sessions", {index: None})

        if not (self._database.get("sessions", index) and self._database.changing(change) and taken[0]):
            return None
        session_id, mark, base, sequence, current_us = msgspec.msgpack.decode(taken[0], type=_Stored)
        return Session(session_id, StandingClaim(Header.parse(base), sequence, current_us), mark)

    def _renew_seal(self) -> None:
        assert self._seal
        old = None
        with contextlib.suppress(FileNotFoundError):
            old = self._fingerprint(self._seal)
        if not old or old != self._database.get("notes", b"seal"):
            self._database.keep_newest("sessions", 0)
        self._seal.touch(0o600)
        os.utime(self._seal, ns=(0, secrets.randbits(60)))
        self._database.put("notes", {b"seal": self._fingerprint(self._seal)})

    @staticmethod
    def _fingerprint(seal: Path) -> bytes:
        about = seal.stat()
        return b"%b %d %d %d %d" % (
            _BOOT_ID.read_bytes(),
            about.st_dev,
            about.st_ino,
            about.st_mtime_ns,
            about.st_ctime_ns,
        )
