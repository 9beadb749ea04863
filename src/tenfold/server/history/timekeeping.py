"""Keeps the calendar of `protocol/file/calendar.py` in the store. What a crash takes of it only delays freeing."""

from contextlib import suppress

import msgspec

from tenfold.protocol.file.calendar import Calendar
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError

_CALENDAR, _SURE = b"history/calendar", b"history/sure"


def sure_date_s(shares: Shares) -> int:
    return min(int.from_bytes(shares.store.get_meta(_SURE) or b""), shares.peers.host.wall_us() // 10**6)


class Timekeeper:
    def __init__(self, shares: Shares) -> None:
        self._store, self._host = shares.store, shares.peers.host
        raw = self._store.get_meta(_CALENDAR)
        self._calendar = msgspec.msgpack.decode(raw, type=Calendar) if raw else Calendar()
        self._read_at = self._host.now()

    def read_clock(self) -> None:
        now = self._host.now()
        self._calendar, self._read_at = self._calendar.after(now - self._read_at, self._host.wall_us() // 10**6), now
        with suppress(DiskFullError):
            self._store.put_meta(_CALENDAR, msgspec.msgpack.encode(self._calendar))
            self._store.put_meta(_SURE, self._calendar.sure_s.to_bytes(8))

    @property
    def has_begun(self) -> bool:
        return bool(self._calendar.offsets)
