"""The day that a device signs. It goes by the holders' clocks, which come with their replies: see `holding.py`."""

from collections.abc import Callable, Iterable

from tenfold.format.statements import Header
from tenfold.protocol.file import holding


class Days:
    def __init__(self, wall_us: Callable[[], int]) -> None:
        self._wall_us = wall_us
        self._leads_s: dict[bytes, int] = {}
        """How far each server's clock was ahead of this one's at its last reply."""
        self._read_day = 0

    def note_time(self, server: bytes, now_s: int) -> None:
        if now_s:
            self._leads_s[server] = now_s - self._wall_us() // 10**6

    def note_read(self, header: Header) -> None:
        self._read_day = max(self._read_day, holding.signed_day(header))

    def time_s(self, holders: Iterable[bytes]) -> int:
        leads_s = self._leads_s
        return holding.grid_time_s(self._wall_us() // 10**6, [leads_s[key] for key in holders if key in leads_s])

    def to_sign(self, holders: Iterable[bytes]) -> int:
        self._read_day = holding.day_to_sign(self.time_s(holders), self._read_day)
        return self._read_day
