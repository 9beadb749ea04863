"""Turning a peer's list of files into jobs, each ranked by its danger."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol import danger
from tenfold.protocol.placement import Group
from tenfold.protocol.reading import WRITE_QUORUM
from tenfold.protocol.repair_messages import Item
from tenfold.server.membership import Membership, Seat
from tenfold.server.repair import stock
from tenfold.server.repair.jobs import WORKERS, Job, Jobs
from tenfold.server.repair.stock import Buckets
from tenfold.server.shares import Shares

_COPY_TRIES = 3
_RANKING_S = 5.0


class Gaps:
    def __init__(self, shares: Shares, membership: Membership, jobs: Jobs) -> None:
        self._peers = shares.peers
        self._store = shares.store
        self._key = shares.peers.identity.signer.key
        self._membership = membership
        self._jobs = jobs

    def present(self, holders: Sequence[bytes]) -> dict[int, bytes]:
        """The other holders that are not known to be away, by share number."""
        return {at: key for at, key in enumerate(holders) if key != self._key and not self._membership.is_absent(key)}

    async def fill(self, seat: Seat, share: int, key: bytes, buckets: Sequence[Buckets]) -> None:
        """Queue whatever that server has in these buckets and this one lacks. Raises a refusal unless all was."""
        async for page in stock.pages(self._peers, key, buckets):
            missing = [item for item in await self._news(page, share) if not self._jobs.has_waiting(item.index, share)]
            ranks = await self._ranks(seat, share, missing, buckets)
            for item, rank in sorted(zip(missing, ranks, strict=True), key=lambda pair: pair[1]):
                if not self._jobs.want(item.index, share, rank):
                    raise Refusal(Reason.BUSY, "too many repairs are waiting")

    async def copy(self, group: Group, share: int, sources: Sequence[bytes], *, spare: bool = False) -> None:
        """Get one share of every file in a group that can be recovered, and return when they are all on disk.

        The list of the share's own holder is not enough, since that holder may be behind.
        """
        present = self.present(sources)
        listed = 0
        for slot in sorted(present, key=lambda slot: (slot - share) % TOTAL_SHARES):
            try:
                async for page in stock.pages(self._peers, present[slot], [(group.lo, group.hi)]):
                    await self._copy_page(page, share, len(present) if spare else TOTAL_SHARES, spare)
            except Refusal as refusal:
                if refusal.reason in (Reason.DISK_FULL, Reason.BUSY):
                    raise
            else:
                listed += 1
            if listed > TOTAL_SHARES - WRITE_QUORUM:
                break
        if not listed:
            raise Refusal(Reason.NOT_HELD, "no holder listed its files")
        await self._store.sync()

    async def _copy_page(self, page: list[Item], share: int, live: int, spare: bool) -> None:
        jobs: list[Job] = []
        for item in await self._news(page, share):
            job = self._jobs.want(item.index, share, danger.rank(item.index, share, live, ()))
            if not job:
                raise Refusal(Reason.BUSY, "too many repairs are waiting")
            job.spare = spare
            jobs.append(job)
        for job in jobs:
            while job.failures < _COPY_TRIES and self._jobs.jobs.get((job.index, share)) is job:
                failure = await self._jobs.outcome(job)
                if not failure:
                    break
                if failure.reason == Reason.DISK_FULL:
                    raise Refusal(failure.reason, failure.detail)

    async def _news(self, page: list[Item], share: int) -> list[Item]:
        news = []
        for item in page:
            if stock.is_news(item, await self._store.load(item.index), share):
                news.append(item)
            await asyncio.sleep(0)
        return news

    async def _ranks(self, seat: Seat, share: int, items: list[Item], buckets: Sequence[Buckets]) -> list[int]:
        """With a worker free for every file the order does not matter, and a guess will do."""
        present = self.present(seat.holders)
        if len(items) + len(self._jobs.jobs) <= WORKERS or not items:
            return [danger.rank(item.index, share, max(NEEDED_SHARES, len(present)), ()) for item in items]
        having: dict[bytes, set[int]] = {item.index: set() for item in items}
        wanted = {item.index: item.floor or item.sequence for item in items}
        around = list(stock.buckets_of(list(having), buckets))

        async def ask(slot: int) -> None:
            with suppress(Refusal, TimeoutError):
                async with asyncio.timeout(_RANKING_S):
                    async for page in stock.pages(self._peers, present[slot], around):
                        for item in page:
                            if item.index in wanted and item.sequence >= wanted[item.index]:
                                having[item.index].add(slot)

        if around:
            await asyncio.gather(*map(ask, present))
        ranks = []
        for index, slots in having.items():
            # Below a quorum the absent holders are replaced at once, so their slots are as good as being rebuilt.
            others = range(TOTAL_SHARES) if len(slots) < WRITE_QUORUM else present
            ranks.append(danger.rank(index, share, len(slots), (slot for slot in others if slot not in slots)))
        return ranks
