"""Freeing handed-over shares and spare copies, each only once its replacement has been proved."""

import asyncio
from contextlib import suppress

from tenfold.base.tasks import stop
from tenfold.base.waiting import together
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.possession import proves
from tenfold.protocol.file import accept, recovery
from tenfold.protocol.file.danger import LAST_SHARE
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.repair_messages import Item
from tenfold.server.membership import Membership
from tenfold.server.repair import stock
from tenfold.server.repair.jobs import Jobs
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError, StoreError

RETRY_S = (2.0, 3600.0)
RETURN_S = 3600.0
"""How long a server that the roster prefers keeps a lost slot's shares, since it will be asked to take it back."""
_MARK = b"repair/held/"
_SAMPLES = 2
_AT_ONCE = 4

Mark = tuple[Group, int]
"""A group, and a share number that this disk may have copies of."""


def _key(mark: Mark) -> bytes:
    group, share = mark
    return _MARK + bytes([group.bits, share]) + group.prefix.to_bytes(2)


class Surplus:
    """Marks are on disk before the copies that they stand for, so no scan is needed to know where to look."""

    def __init__(self, shares: Shares, membership: Membership, jobs: Jobs) -> None:
        self.freed = 0
        self._shares = shares
        self._store = shares.store
        self._peers = shares.peers
        self._key = shares.peers.key
        self._membership = membership
        self._jobs = jobs
        self._marks: dict[Mark, tuple[float, float]] = {}
        """Since when each has been surplus, and when to look at it next."""
        self._used: dict[Mark, None] = {}
        self._task: asyncio.Task[None] | None = None
        for key, _ in self._store.meta_items(_MARK):
            self._restart((Group(key[-4], int.from_bytes(key[-2:])), key[-3]))

    def mark(self, group: Group, share: int) -> None:
        self._store.put_meta(_key((group, share)), b"1")
        self._used[group, share] = None
        self._restart((group, share))

    def reconsider(self, group: Group) -> None:
        for mark in self._marks:
            if mark[0].covers(group):
                self._restart(mark)

    def tick(self) -> None:
        now, bits = self._peers.host.now(), self._membership.roster.placement.bits
        for mark in [mark for mark in self._marks if mark[0].bits < bits]:
            for part in mark[0].at(bits):
                self.mark(part, mark[1])
            self._unmark(mark)
        if self._task and not self._task.done():
            return
        due = [mark for mark, (_, due_at) in self._marks.items() if due_at <= now and self._is_surplus(mark)]
        if due:
            self._task = asyncio.create_task(self._sweep_all(due))

    async def close(self) -> None:
        if self._task:
            await stop([self._task])

    def _restart(self, mark: Mark) -> None:
        now = self._peers.host.now()
        self._marks[mark] = now, now + RETRY_S[0]

    def _unmark(self, mark: Mark) -> None:
        self._store.put_meta(_key(mark), None)
        self._marks.pop(mark, None)

    def _is_surplus(self, mark: Mark) -> bool:
        (group, share), seat = mark, self._membership.seat_of(mark[0])
        if seat.group != group or seat.share == share or seat.holders[share] == self._key:
            return False
        preferred = any(server.key == self._key for server in self._membership.roster.placement.preferred(group))
        returning = preferred and seat.share is None and not self._membership.leaving
        return not returning or self._peers.host.now() - self._marks[mark][0] > RETURN_S

    async def _sweep_all(self, marks: list[Mark]) -> None:
        for mark in marks:
            freed, left = self.freed, True
            self._used.pop(mark, None)
            with suppress(Refusal, StoreError, DiskFullError):
                left = await self._sweep(mark)
                if not left and mark not in self._used and self._is_surplus(mark):
                    self._unmark(mark)
            if mark in self._marks:
                now = self._peers.host.now()
                since = now if self.freed > freed else self._marks[mark][0]
                self._marks[mark] = self._marks[mark][0], now + min(RETRY_S[0] + (now - since) / 4, RETRY_S[1])

    async def _sweep(self, mark: Mark) -> bool:
        """Whether any copies are left, or may be about to arrive."""
        group, share = mark
        seat = self._membership.seat_of(group)
        holder = seat.holders[share]
        if not self._membership.is_absent(holder) and self._store.totals(group.lo, group.hi).digest:
            with suppress(Refusal):
                async for page in stock.pages(self._peers, holder, [(group.lo, group.hi)]):
                    await together((self._free(mark, holder, item) for item in page), _AT_ONCE)
        left = False
        async for index, state in stock.scan(self._store, group.lo, group.hi):
            if header := state.held(share):
                left = True
                # Digests do not tell share numbers apart, so they cannot show that this server lacks its own.
                own = state.held(seat.slot)
                if seat.slot != NO_SLOT and (not own or own.version < header.version):
                    self._jobs.want(index, seat.slot, LAST_SHARE)
        return left or any(job.share == share and job.running for job in self._jobs.jobs.values())

    async def _free(self, mark: Mark, holder: bytes, item: Item) -> None:
        index, share = item.index, mark[1]
        state = await self._store.load(index)
        await asyncio.sleep(0)
        own = [copy.header for copy in state.copies if copy.share == share and copy.header.sequence <= item.sequence]
        if not own:
            return
        inquiry = Inquiry(self._peers, index)
        await inquiry.take([holder])
        answer = inquiry.answers.get(holder)
        for header in own:
            replacement = recovery.replacement(header, share, answer) if answer else None
            if replacement and await proves(self._peers, holder, replacement, share, _SAMPLES, 0):
                await self._drop(mark, header, inquiry)

    async def _drop(self, mark: Mark, header: Header, inquiry: Inquiry) -> None:
        state = await self._store.load(header.index)
        if mark in self._marks and self._is_surplus(mark) and state.find(header.id, mark[1]):
            statement = inquiry.floor_statement()
            learnt = accept.with_notice(state, statement) if statement else state
            if accept.may_free(learnt, mark[1], header):
                self._shares.update(header.index, state, accept.without_share(learnt, mark[1], header.id))
                self.freed += 1
