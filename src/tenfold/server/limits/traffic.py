"""Counting a server's traffic month by month, and acting on its volunteer's limit as `allowance.py` plans.

A server whose limit is spent shuts down as it would for a reboot, with its store closed and whole, and only tells
callers why. So reaching the limit is an absence like any other, and every promise about those holds.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec

from tenfold.base import system
from tenfold.config.private import write_private
from tenfold.config.settings import Settings
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.meter import meter
from tenfold.protocol.wire.status_messages import OUT_OF_TRAFFIC, Traffic
from tenfold.server.limits.allowance import Month, Plan, Used, next_midnight_s, plan

log = logging.getLogger(__name__)

TRAFFIC_FILE = "traffic.json"
_LOOK_S = 0.5
_REPLAN_S = 30.0
_KEEP_S = 600.0
_UNKEPT_PARTS = 500
"""A crash forgets at most one such part of the limit."""


def turn_away(*_: object) -> NoReturn:
    """How a resting server accepts a session."""
    raise Refusal(Reason.BUSY, OUT_OF_TRAFFIC)


class TrafficAccount:
    """It is kept in the server's own folder, so it outlasts restarts and disks."""

    def __init__(self, folder: Path, settings: Settings, wall_s: Callable[[], float] = time.time) -> None:
        self._path, self._wall_s = folder / TRAFFIC_FILE, wall_s
        self._limit_bytes, self._first_day = settings.traffic_bytes, settings.renewal_day
        self._kept_at = system.now()
        self._used = Used()
        self._rests_until_s: float | None = None
        try:
            self._used = msgspec.json.decode(self._path.read_bytes(), type=Used)
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            log.warning("the count of this month's traffic is lost, and begins again", extra={"cause": str(error)})
        self._kept_bytes = self._used.total_bytes

    def plan(self) -> Plan:
        """Once the limit is spent, it stays so until the day ends."""
        month = self._count(now_s := self._wall_s())
        planned = plan(self._limit_bytes, self._used, month, now_s) if self._limit_bytes else Plan()
        if planned.is_spent or self._rests_until_s != next_midnight_s(now_s):
            self._rests_until_s = next_midnight_s(now_s) if planned.is_spent else None
        return planned._replace(is_spent=bool(self._rests_until_s))

    def figures(self) -> Traffic:
        slowed_to, month = self.plan().bulk_bytes_s, self._count(self._wall_s())
        needed_bytes = int(self._used.needed_bytes_s * (month.end_s - month.start_s))
        return Traffic(self._used.total_bytes, self._limit_bytes or 0, needed_bytes, month.end_s, slowed_to or 0)

    async def until_spent(self, slow_to: Callable[[int | None], None]) -> None:
        """Meanwhile, `slow_to` gets the plan's limit for streams."""
        told, told_at = Plan(), system.now()
        while not (planned := self.plan()).is_spent:
            if planned != told and (not told.bulk_bytes_s or system.now() > told_at + _REPLAN_S):
                told, told_at = planned, system.now()
                slow_to(planned.bulk_bytes_s)
            began_at = system.now()
            await self._pause()
            self._used.running_s += system.now() - began_at

    async def until_renewed(self) -> None:
        while self.plan().is_spent:
            await self._pause()

    async def keep(self) -> None:
        self._count(self._wall_s())
        self._kept_at, self._kept_bytes = system.now(), self._used.total_bytes
        try:
            await asyncio.to_thread(partial(write_private, self._path, msgspec.json.encode(self._used)))
        except OSError as error:
            log.warning("cannot keep the count of this month's traffic", extra={"cause": str(error)})

    async def _pause(self) -> None:
        await asyncio.sleep(_LOOK_S if self._limit_bytes else _REPLAN_S)
        self._count(self._wall_s())
        is_much = (
            self._limit_bytes and abs(self._used.total_bytes - self._kept_bytes) > self._limit_bytes / _UNKEPT_PARTS
        )
        if is_much or system.now() > self._kept_at + _KEEP_S:
            await self.keep()

    def _count(self, now_s: float) -> Month:
        """A machine without a clock of its own starts in the past. Its being set right must not begin a new month."""
        month = Month.around(now_s, self._first_day)
        self._used = self._used.in_month(month, now_s)
        used, (datagram_bytes, stream_bytes) = self._used, meter.take()
        used.counted_s = now_s
        if self._rests_until_s:  # Calls in vain must not swell the estimate of what a running server needs.
            datagram_bytes, stream_bytes = 0, datagram_bytes + stream_bytes
        used.datagram_bytes += datagram_bytes
        used.stream_bytes += stream_bytes
        return month
