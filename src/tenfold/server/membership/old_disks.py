"""What a server does about the age of its data folder, before it says anything of its groups."""

import asyncio
import enum
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

from tenfold.protocol.membership.rollback import Age, Memory, SignedPoint
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.server.membership import doubts
from tenfold.server.membership.heartbeat import Heartbeat
from tenfold.server.membership.legacy import Carried, reach_after
from tenfold.server.membership.local import Local
from tenfold.server.membership.rollback_guard import joins_of
from tenfold.server.membership.seat import Seat, predates_an_era, unfound
from tenfold.store.store import DiskFullError, StoreError

log = logging.getLogger(__name__)

_FULL_DISK_S = 1.0
_CARRIED_RETRY_S = 30.0


class Folder(enum.Enum):
    """What starting on a data folder would mean."""

    LAST_USED = enum.auto()
    """Nothing that the server has acknowledged since is on another folder, as far as the key folder shows."""
    OUTDATED = enum.auto()
    """It is empty, or a backup, or the server has joined groups on another folder since."""
    GIVEN_UP = enum.auto()
    """It is outdated, and was declared lost. Files that were saved since may have few shares without the other."""
    STAND_IN = enum.auto()
    """An earlier release kept its saves for a missing folder, which counts as old once this one starts."""


async def _patiently(work: Callable[[], Awaitable[None]]) -> None:
    while True:
        with suppress(DiskFullError):
            return await work()
        await asyncio.sleep(_FULL_DISK_S)


class DiskCheck:
    def __init__(
        self,
        local: Local,
        heartbeat: Heartbeat,
        carried: Carried,
        seats: Callable[[], list[Seat]],
        stop_duties: Callable[[], None],
    ) -> None:
        self._local = local
        self._heartbeat = heartbeat
        self._carried = carried
        self._seats = seats
        self._stop_duties = stop_duties
        self._age = Age.UNPROVEN
        self._reminded = asyncio.Event()

    async def judge(self) -> Folder:
        """Ask the key folder."""
        guard = self._local.guard
        self._age = await guard.judge()
        if self._age is Age.RETURNED and guard.was_carrying:
            return Folder.LAST_USED
        if guard.was_carrying:
            return Folder.STAND_IN
        if self._age is Age.OLD or guard.since_return():
            return Folder.GIVEN_UP if predates_an_era(self._local) else Folder.OUTDATED
        return Folder.LAST_USED

    def remind(self, reminder: SignedPoint) -> None:
        """A neighbour says how far it has seen this server get."""
        if self._local.guard.shows_old(reminder):
            self._reminded.set()

    async def run(self) -> None:
        local = self._local
        with suppress(StoreError):
            await asyncio.gather(_patiently(self._begin), self._heartbeat.greet())
            local.spawn(local.guard.run())
            local.spawn(self._take_waiting_shares())
            while True:
                if self._reminded.is_set():
                    self._reminded.clear()
                    await _patiently(self._begin_again)
                local.checked.set()
                await self._reminded.wait()
                local.checked.clear()
                self._stop_duties()

    async def _begin(self) -> None:
        guard = self._local.guard
        if self._age is Age.OLD:
            self._forget()
        elif not await guard.take_carried_notices(self._local.files.store_notice) or self._age is not Age.CURRENT:
            for seat in self._seats():
                self._follow_substitutes(seat)
        self._allow_for_a_torn_log()
        await self._carried.take_shares()
        if self._age is Age.RETURNED:
            await self._learn_from_substitute()
        await guard.begin_run(self._age)

    async def _take_waiting_shares(self) -> None:
        with suppress(StoreError):
            while self._carried.waiting_bytes:
                await asyncio.sleep(_CARRIED_RETRY_S)
                await self._carried.take_shares()

    async def _begin_again(self) -> None:
        self._forget()
        await self._local.guard.overtake()

    def _allow_for_a_torn_log(self) -> None:
        """What the store has dropped may have been acknowledged, and the key folder may lag too far to show that."""
        store = self._local.store
        if store.may_have_forgotten():
            log.warning("the last write to the data folder is torn or has rotted; catching up from the others")
            for seat in self._seats():
                seat.limit_memory(Memory.UNPROVEN if store.may_have_forgotten(meta=True) else Memory.VIEW)
            store.end_doubt()

    def _forget(self) -> None:
        """The shares stay, since they prove themselves. Only the folder's word that it has no others is void."""
        if any(seat.kept != NO_SLOT for seat in self._seats()):
            log.warning("the data folder is older than this server's last run; it counts as empty until it catches up")
        unfound(self._local.store)
        for seat in self._seats():
            doubts.forget(seat)
            seat.distrust(forgotten=True)

    def _follow_substitutes(self, seat: Seat) -> None:
        """A folder that has returned is old in the groups that they have joined, unless they logged all since."""
        joins = joins_of(self._local.guard.since_return(), seat.group)
        reach = reach_after(seat.reach, joins)
        is_logged = all(join.era for join in joins) and reach.since <= seat.view.era
        seat.distrust(forgotten=not is_logged)
        if is_logged:
            seat.keep(reach, seat.memory)
            seat.restate()

    async def _learn_from_substitute(self) -> None:
        log.warning("the data folder that was missing is back; keep the one used meanwhile until files have ten shares")
        for seat in self._seats():
            doubts.forget(seat)
        await self._carried.take_states(self._local.guard.since_return())
