"""The day that a device signs. It goes by the holders' clocks, which come with their replies: see `holding.py`."""

from collections.abc import Callable, Iterable

from tenfold.format.statements import Header
from tenfold.protocol.file import holding
from tenfold.protocol.file.quorums import WRITE_QUORUM


class Days:
    def __init__(self, wall_us: Callable[[], int]) -> None:
        self._wall_us = wall_us
        self._leads_s: dict[bytes, int] = {}
        """How far each server's clock was ahead of this one's at its last reply."""
        self._read_day = 0
        self._last_leads_s: list[int] = []
        """Of the last file of which seven holders had answered. They stand in for holders that have not."""

    def note_time(self, server: bytes, now_s: int) -> None:
        if now_s:
            self._leads_s[server] = now_s - self._wall_us() // 10**6

    def note_read(self, header: Header) -> None:
        self._read_day = max(self._read_day, holding.signed_day(header))

    def are_known(self, holders: Iterable[bytes]) -> bool:
        return len(self._leads_of(holders)) >= WRITE_QUORUM

    def _leads_of(self, holders: Iterable[bytes]) -> list[int]:
        if len(leads_s := [self._leads_s[key] for key in holders if key in self._leads_s]) >= WRITE_QUORUM:
            self._last_leads_s = leads_s
        return self._last_leads_s or leads_s

    def time_s(self, holders: Iterable[bytes]) -> int:
        return holding.grid_time_s(self._wall_us() // 10**6, self._leads_of(holders))

    def is_past(self, header: Header, holders: Iterable[bytes]) -> bool:
        return 0 < holding.signed_day(header) < self.time_s(holders) // holding.DAY_S

    def to_sign(self, holders: Iterable[bytes]) -> int:
        self._read_day = holding.day_to_sign(self.time_s(holders), self._read_day)
        return self._read_day
