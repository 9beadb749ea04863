"""What a server does about the age of its data folder, before it says anything of its groups."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership import adoption
from tenfold.protocol.membership.rollback import Age, Memory, SignedPoint
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.server.membership import doubts
from tenfold.server.membership.carrier import Carrier
from tenfold.server.membership.heartbeat import Heartbeat
from tenfold.server.membership.local import Local
from tenfold.server.membership.seat import Seat, unfound
from tenfold.store.store import DiskFullError, StoreError

log = logging.getLogger(__name__)

_FULL_DISK_S = 1.0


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
        carrier: Carrier,
        seats: Callable[[], list[Seat]],
        stop_duties: Callable[[], None],
    ) -> None:
        self._local = local
        self._heartbeat = heartbeat
        self._carrier = carrier
        self._seats = seats
        self._stop_duties = stop_duties
        self._age = Age.UNPROVEN
        self._reminded = asyncio.Event()

    async def judge(self) -> None:
        """Ask the key folder."""
        self._age = await self._local.guard.judge()

    def remind(self, reminder: SignedPoint) -> None:
        """A neighbour says how far it has seen this server get."""
        if self._local.guard.shows_old(reminder):
            self._reminded.set()

    async def run(self) -> None:
        local = self._local
        with suppress(StoreError):
            await asyncio.gather(_patiently(self._begin), self._heartbeat.greet())
            local.spawn(local.guard.run())
            local.spawn(self._carrier.run())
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
        elif self._age is not Age.CURRENT:
            for seat in self._seats():
                self._follow_substitutes(seat)
        self._allow_for_a_torn_log()
        await self._carrier.take_in()
        if self._age is Age.RETURNED:
            await self._learn_from_substitute()
        await guard.begin_run(self._age)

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
        """With their log, a folder that has returned stands where they stood. They log nothing of the first era."""
        joins, reach = self._local.guard.joins_since_return(seat.group), seat.reach
        for join in joins:
            slot = reach.slot if join.slot == NO_SLOT else join.slot
            reach = reach.after_join(slot, join.era, join.sealed, stayed=join.stayed)
        is_logged = all(join.era for join in joins) and reach.since <= seat.view.era
        seat.distrust(forgotten=not is_logged)
        if is_logged:
            seat.keep(reach, seat.memory)
            seat.restate()

    async def _learn_from_substitute(self) -> None:
        local = self._local
        log.warning("the data folder that was missing is back; keep the one used meanwhile until files have ten shares")
        for seat in self._seats():
            doubts.forget(seat)
        for index, logged in local.guard.substituted():
            await local.files.learn(index, partial(self._with_logged, index, logged))

    def _with_logged(self, index: bytes, logged: FileState, before: FileState) -> FileState:
        """No substitute has acknowledged a version of an earlier era, and a doubt about one could block the file."""
        least = self._local.guard.logged_from(index)
        copies = tuple(copy for copy in logged.copies if copy.header.sequence >= least)
        logged = replace(logged, copies=copies, doubts=tuple(one for one in logged.doubts if one.sequence >= least))
        after = adoption.adopt(before, index, [logged])
        for header in adoption.unsettled(before, after, [logged]):
            doubts.open_lost_case(self._local.store, header)
        return after
