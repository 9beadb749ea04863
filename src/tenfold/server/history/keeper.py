"""The background job that settles files about a minute after their saves, reviews the shelf, and makes room."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from itertools import accumulate, islice, takewhile

from tenfold.base.waiting import wait
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.statements import Header
from tenfold.protocol.file import keeping
from tenfold.protocol.file.keeping import Rank
from tenfold.protocol.file.state import Copy
from tenfold.server.history.holds import HURRIED_FILES, SETTLE_S, Holds
from tenfold.server.history.intake import Intake
from tenfold.server.history.lists import NEVER, KeptList, UnreadError
from tenfold.server.history.settling import Settler
from tenfold.server.history.space import Space
from tenfold.server.history.timekeeping import Timekeeper, sure_date_s
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.membership import Membership
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError, StoreError, Urgency

log = logging.getLogger(__name__)

REVIEW_S = 600.0
PUT_OFF_S = 600.0
"""How much later a late server settles a file. That outlasts a storm, and one settling then does for ten."""
_RETRY_S = 2.0
_BATCH_FILES = 256
_BATCH_S = 10.0
"""Files that fall due within this time share their syncs."""


class Keeper:
    def __init__(self, shares: Shares, membership: Membership, space: Space, on_gap: Callable[[bytes], object]) -> None:
        self._shares, self._space, self._budget = shares, space, membership.budget
        self._store, self._archive, self._host = shares.store, shares.store.archive, shares.peers.host
        self.holds = Holds(shares, on_gap)
        self.intake = Intake(shares, self.holds, space.ceiling)
        self.settler = Settler(shares, membership, self.holds, space)
        self.timekeeper = Timekeeper(shares)
        self._wanted = 0, False
        """The most room that has been asked for since the last pass, and whether for repair."""
        self._pass_ended = asyncio.Event()
        self._reviewed_at = self._weighed_at = self._woken_at = -math.inf
        space.on_put_off = self._wake_soon

    def _wake_soon(self) -> None:
        if self._host.now() >= self._woken_at:
            self._woken_at = self._host.now() + _RETRY_S
            asyncio.get_running_loop().call_later(_RETRY_S, self.holds.wake.set)

    def ask_for_room(self, size: int, for_repair: bool) -> asyncio.Event | None:
        """Has history give way until the store has so much free. The event is set when it has done what it can."""
        is_enough = self._space.want(size, for_repair=for_repair)
        is_enough = is_enough or (for_repair and bool(self._undecided_for(size)))
        self._wanted = max(self._wanted, (size, for_repair))
        if not (is_enough or self.holds.waiting or self.holds.stuck):
            return None
        self.holds.hurried |= dict.fromkeys(islice(self.holds.waiting, _BATCH_FILES))
        self.holds.wake.set()
        # Held copies may free much or nothing. A busy server always has some, so repair does not wait for them.
        return self._pass_ended if is_enough or self.holds.stuck or not for_repair else None

    async def run(self) -> None:
        with suppress(StoreError), self._store.working_for(Urgency.CLEANING):
            while True:
                self.holds.wake.clear()
                ended, self._pass_ended = self._pass_ended, asyncio.Event()
                try:
                    with suppress(DiskFullError):
                        await self._pass()
                finally:
                    ended.set()
                if self._has_history:
                    await wait(self.holds.wake, 0 if self._due(0) else _BATCH_S if self.holds.waiting else SETTLE_S)
                else:
                    await self.holds.wake.wait()

    @property
    def _has_history(self) -> bool:
        holds = self.holds
        return bool(holds.waiting or holds.undecided or holds.stuck or holds.settled or self._archive.size)

    def _due_by(self, within_s: float) -> float:
        """Settling costs more than the save did, and a version is as safe in its file's row. So members go first."""
        if len(self.holds.waiting) > HURRIED_FILES:
            return math.inf
        return self._host.now() + within_s - PUT_OFF_S * self._budget.is_short()

    def _due(self, within_s: float) -> list[bytes]:
        until = self._due_by(within_s)
        due = takewhile(lambda index: self.holds.waiting[index] <= until, islice(self.holds.waiting, _BATCH_FILES))
        return list(self.holds.hurried | dict.fromkeys(due))

    async def _pass(self) -> None:
        owners, had_bytes = dict[bytes, None](), self._store.free_bytes
        for index in self._due(_BATCH_S):
            is_hurried = index in self.holds.hurried
            if not is_hurried and self._budget.is_short() and self.holds.waiting[index] > self._due_by(_BATCH_S):
                continue
            self.holds.hurried.pop(index, None)
            del self.holds.waiting[index]
            if self._archive.is_changing(index) and not is_hurried:  # Repair may take long, and others must not wait.
                self.holds.queue(index)
                continue
            owners[await self._settle_file(index)] = None
            if self._store.free_bytes < had_bytes * 7 // 8:  # The next file may need what these have held.
                with suppress(DiskFullError):
                    await self.holds.sync()
                had_bytes = self._store.free_bytes
            await asyncio.sleep(0)
        is_review = self._host.now() >= self._reviewed_at + REVIEW_S
        if self._has_history and (is_review or not self.timekeeper.has_begun):
            self.timekeeper.read_clock()
        if is_review:
            self._reviewed_at = self._host.now()
            oldest_s = sure_date_s(self._shares) - keeping.DAYS * keeping.DAY_S
            self.holds.free([header for header, ending in self.holds.all_undecided() if ending.latest_s <= oldest_s])
            for index in self.holds.undecided:
                self.holds.on_gap(index)
            await self._review()
        if is_review or self._host.now() >= self._weighed_at + SETTLE_S / 2:  # Files may have grown into allowances.
            self._weighed_at = self._host.now()
            owners |= dict.fromkeys(self._archive.accounts)
        free_bytes = self._store.free_bytes
        for index, needed_bytes in self.holds.stuck.items():
            if is_review or free_bytes > needed_bytes:
                self.holds.queue(index)
        with suppress(DiskFullError):
            await self.holds.sync()
        await self._space.make_room(owners)
        await self._relieve()

    async def _settle_file(self, index: bytes, giving_way: Collection[Copy] = ()) -> bytes:
        """Returns the owner of its shelf. After a failure it is tried again."""
        try:
            async with KeptList.changing(self._shares, index) as kept:
                await self.settler.settle(kept, needless=giving_way, must_free=bool(giving_way))
        except StoreError:
            raise
        except Exception as error:  # One file must not leave all others' versions held.
            if isinstance(error, UnreadError):
                self.holds.note_unread(index)
            elif not isinstance(error, DiskFullError):
                log.exception("earlier versions of file %s could not be put away", index.hex()[:16])
            self.holds.queue(index)
            return b""
        if not all(entry.is_whole for entry in kept.entries):
            self.holds.on_gap(index)
        return kept.stored.owner

    async def _relieve(self) -> None:
        """Once the shelf has given what it can, stuck versions give way. Undecided ones go after those that may."""
        (wanted_bytes, for_repair), self._wanted = self._wanted, (0, False)
        reserved = reserved_bytes(self._store)
        if not (self.holds.stuck or (for_repair and self.holds.undecided)) or await self._store.reclaim(
            max(wanted_bytes, reserved)
        ):
            return
        ranked = sorted(self._ranked(self.holds.stuck), key=lambda one: one[0])
        if for_repair and all(rank == NEVER for rank, _ in ranked) and (going := self._undecided_for(wanted_bytes)):
            self.holds.free(going)
            for header in going:
                self.holds.queue(header.index, hurried=True)
            return
        anchors_too = self._store.free_bytes + self._spare_bytes() < (wanted_bytes if for_repair else reserved // 2)
        short_bytes, chosen = max(wanted_bytes, reserved) - self._store.free_bytes, dict[bytes, list[Copy]]()
        for rank, copy in ranked:
            if short_bytes <= 0 or (rank == NEVER and (chosen or not anchors_too)):
                break
            chosen.setdefault(copy.header.index, []).append(copy)
            short_bytes -= copy.header.chunks * RECORD_BYTES  # At most, since it may have chunks in common with others.
        for index, copies in chosen.items():
            log.warning("there is no room for an earlier version of file %s", index.hex()[:16])
            await self._settle_file(index, copies)
        if chosen:
            rank, first = ranked[0]
            if rank < NEVER and (first.header.index, first.header.id) in self.holds.settled:  # More may have to follow.
                self.holds.wake.set()
            await self.holds.sync()

    def _ranked(self, files: Iterable[bytes]) -> Iterator[tuple[Rank, Copy]]:
        """Their versions that may give way. Without room, an anchor would take those on the shelf with it."""
        for index in files:
            card = self._archive.card(index)
            for rank, copy in self.holds.ranked(index):
                if not (card and copy.header.id.startswith(card.anchor)):
                    yield rank, copy
                elif not card.held_bytes:
                    yield NEVER, copy

    def _spare_bytes(self) -> int:
        """The most that versions in rows can give before any anchor has to."""
        ranked = self._ranked(self.holds.stuck | self.holds.waiting)
        return sum(copy.header.chunks * RECORD_BYTES for rank, copy in ranked if rank < NEVER)

    def _undecided_for(self, wanted_bytes: int) -> list[Header]:
        """The oldest that could leave so much free, or none if even all would not."""
        headers, short_bytes = (
            [header for header, _ in self.holds.all_undecided()],
            wanted_bytes - self._store.free_bytes,
        )
        sizes = accumulate((header.chunks * RECORD_BYTES for header in headers), initial=0)
        return headers[: next((count for count, size in enumerate(sizes) if size >= short_bytes), 0)]

    async def _review(self) -> None:
        for index in self._archive.due(self._host.wall_us() // 10**6):
            with suppress(UnreadError):
                async with KeptList.changing(self._shares, index) as kept:
                    await kept.tidy(0)
            await asyncio.sleep(0)
