"""Idle sessions, which keep their standing claims, so that a device's next edit of a file needs no new claim.

A session is taken out of here for as long as it saves, so that two open files or processes do not race under one
claim. That only saves time. A copy of the device may use it too, which is harmless: see `protocol/file/twins.py`.
"""

import contextlib

import msgspec

from tenfold.client.cache.database import Database
from tenfold.format.statements import Header, Version
from tenfold.protocol.file.saving import Session, StandingClaim

MAX_SESSIONS = 8192
_MAX_READ = 1024

_Stored = tuple[list[bytes], bytes, int, int]


class Sessions:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._idle: dict[bytes, Session] = {}
        self._read: dict[bytes, tuple[Version, int]] = {}
        """What was last found of other files, and when. Their sessions stay in the folder, for any process to take."""
        self._mark: object = None
        self._unstored: set[bytes] = set()
        """The files that the database has had no session for, since it has had that mark."""

    def take(self, index: bytes) -> Session | None:
        read = self._read.pop(index, None)
        if idle := self._idle.pop(index, None):
            return idle
        stored = self._take_stored(index)
        if read and stored and (claim := stored.claim) and claim.base and claim.base.version == read[0]:
            stored.claim = claim.after_reading(read[0], max(read[1], claim.current_us))
        return stored

    def take_newer(self, index: bytes, own: Session) -> Session | None:
        """One that another process of this device has left since, having overtaken this one."""
        if (mark := self._database.mark()) != self._mark or len(self._unstored) > MAX_SESSIONS:
            self._mark, self._unstored = mark, set()
        if index in self._unstored:
            return None
        self._unstored.add(index)
        left = self._take_stored(index)
        return left if left and left.claim and not (own.claim and own.claim.sequence >= left.claim.sequence) else None

    def put_back(self, index: bytes, session: Session) -> None:
        self._idle[index] = session
        if len(self._idle) > MAX_SESSIONS:
            del self._idle[next(iter(self._idle))]

    def has_claim(self, index: bytes, floor: Version, wall_us: int) -> bool:
        """Whether this process could save the file without a new one."""
        idle = self._idle.get(index)
        return bool(idle and idle.claim and idle.claim.is_worth_using(floor, wall_us))

    def expects_rival(self, index: bytes, now_s: float) -> bool:
        """Whether another device may well save before this one's next edit, if that comes within seconds."""
        return index in self._idle and self._idle[index].expects_rival(now_s, 1.0)

    def note_current(self, header: Header, wall_us: int) -> None:
        """A read has found this version."""
        if session := self._idle.get(header.index):
            session.claim = session.claim and session.claim.after_reading(header.version, wall_us)
        else:
            self._read[header.index] = header.version, wall_us
            if len(self._read) > _MAX_READ:
                del self._read[next(iter(self._read))]

    def save(self) -> None:
        """Leave the sessions to the next process."""
        idle, self._idle = self._idle, {}
        rows = {
            index: msgspec.msgpack.encode((session.tags, claim.base.raw, claim.sequence, claim.current_us))
            for index, session in idle.items()
            if (claim := session.claim) and claim.base and not claim.base.deleted
        }

        def change() -> None:
            self._database.put("sessions", rows)
            self._database.keep_newest("sessions", MAX_SESSIONS)

        if rows:
            self._database.changing(change)

    def _take_stored(self, index: bytes) -> Session | None:
        taken: list[bytes | None] = []

        def change() -> None:
            taken.append(self._database.get("sessions", index))
            self._database.put("sessions", {index: None})

        if self._database.get("sessions", index) and self._database.changing(change) and taken[0]:
            with contextlib.suppress(msgspec.ValidationError):  # Release 0.2.0 stored other fields.
                tags, base, sequence, current_us = msgspec.msgpack.decode(taken[0], type=_Stored)
                return Session(StandingClaim(Header.parse(base), sequence, current_us), tags)
        return None
