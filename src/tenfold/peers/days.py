"""The day that a device signs. It goes by the holders' clocks, which come with their replies: see `holding.py`."""

import asyncio
from collections.abc import Callable, Collection
from statistics import median_low

from tenfold.format.statements import Header
from tenfold.protocol.file import holding
from tenfold.protocol.file.quorums import WRITE_QUORUM

_STEP_S = 5.0
"""A clock that gains or loses so much on the monotonic one has been set."""


class Days:
    def __init__(self, wall_us: Callable[[], int], now: Callable[[], float]) -> None:
        self._wall_us, self._now = wall_us, now
        self._offset_s = wall_us() / 10**6 - now()
        self._leads_s: dict[bytes, int] = {}
        """How far each server's clock was ahead of this one's at its last reply."""
        self._older_leads_s: dict[bytes, int] = {}
        """The same from before this clock was last set. They still show how the servers' clocks differ."""
        self._last_leads_s: list[int] = []
        """Of the last file of which seven holders had answered. They stand in for holders that have not."""
        self._are_fresh = False
        """Those were measured since this clock was last set."""
        self._read_day = 0
        self.asking: asyncio.Task[None] | None = None
        """See `asking_the_time.py`."""

    def note_time(self, server: bytes, now_s: int) -> None:
        if now_s:
            own_s = self._own_s()
            self._leads_s[server] = now_s - own_s

    def note_read(self, header: Header) -> None:
        self._read_day = max(self._read_day, holding.signed_day(header))

    def are_known(self, holders: Collection[bytes]) -> bool:
        self.time_s(holders)
        return self._are_fresh

    def time_s(self, holders: Collection[bytes]) -> int:
        own_s, fresh, older = self._own_s(), self._leads_s, self._older_leads_s
        if len(leads_s := [fresh[key] for key in holders if key in fresh]) >= WRITE_QUORUM:
            steps_s = [fresh[key] - older[key] for key in holders if key in fresh and key in older] if older else []
            if len(steps_s) >= WRITE_QUORUM:
                leads_s += (older[key] + median_low(steps_s) for key in holders if key in older and key not in fresh)
            self._last_leads_s, self._are_fresh = leads_s, True
        return holding.grid_time_s(own_s, self._last_leads_s or leads_s)

    def is_past(self, header: Header, holders: Collection[bytes]) -> bool:
        """Whether the day that it has signed is over."""
        return 0 < holding.signed_day(header) < self.time_s(holders) // holding.DAY_S

    def to_sign(self, holders: Collection[bytes]) -> int:
        self._read_day = holding.day_to_sign(self.time_s(holders), self._read_day)
        return self._read_day

    def _own_s(self) -> int:
        wall_s = self._wall_us() / 10**6
        if abs((offset_s := wall_s - self._now()) - self._offset_s) > _STEP_S:
            self._offset_s, self._are_fresh = offset_s, False
            self._older_leads_s, self._leads_s = self._leads_s, {}
        return int(wall_s)
