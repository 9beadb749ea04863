"""Turning a peer's list of files into jobs, each ranked by its danger."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file import danger
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM
from tenfold.protocol.membership.placement import Group, bucket_of
from tenfold.protocol.wire.repair_messages import MAX_ITEMS, Item
from tenfold.server.membership import Membership, Seat
from tenfold.server.repair import stock
from tenfold.server.repair.jobs import WORKERS, Job, Jobs, queue_full
from tenfold.server.repair.stock import Buckets
from tenfold.server.serving.shares import Shares

_COPY_TRIES = 3
_RANKING_S = 5.0
_MAX_RANKED_ITEMS = 4 * MAX_ITEMS


class Gaps:
    def __init__(self, shares: Shares, membership: Membership, jobs: Jobs) -> None:
        self._peers = shares.peers
        self._store = shares.store
        self._key = shares.peers.key
        self._membership = membership
        self._jobs = jobs

    def present(self, holders: Sequence[bytes]) -> dict[int, bytes]:
        """The other holders that are not known to be away, by share number."""
        return {at: key for at, key in enumerate(holders) if key != self._key and not self._membership.is_absent(key)}

    async def fill(self, seat: Seat, share: int, key: bytes, buckets: Sequence[Buckets]) -> None:
        """Queue whatever that server has in these buckets and this one lacks. Raises a refusal unless all was."""
        start = 0
        async for page in stock.pages(self._peers, key, buckets):
            stop = buckets[-1][1] if len(page) < MAX_ITEMS else bucket_of(page[-1].index) + 1
            covered = [(max(lo, start), min(hi, stop)) for lo, hi in buckets if lo < stop and start < hi]
            start = stop - 1
            for rank, index in await self._ranked(seat, share, page, covered):
                if not self._jobs.want(index, share, rank, listed=True):
                    raise queue_full()

    async def copy(self, group: Group, share: int, sources: Sequence[bytes], absent: Sequence[int] = ()) -> None:
        """Get one share of every file in a group that can be recovered, and return when they are all on disk.

        The list of the share's own holder is not enough, since that holder may be behind.
        With `absent` slots, the copies are spares.
        """
        present = {slot: key for slot, key in self.present(sources).items() if slot not in absent}
        listed = 0
        for slot in sorted(present, key=lambda slot: (slot - share) % TOTAL_SHARES):
            try:
                async for page in stock.pages(self._peers, present[slot], [(group.lo, group.hi)]):
                    await self._copy_page(page, share, absent)
            except Refusal as refusal:
                if refusal.reason in (Reason.DISK_FULL, Reason.BUSY):
                    raise
            else:
                listed += 1
            if listed > LIARS:
                break
        if not listed:
            raise Refusal(Reason.NOT_HELD, "no holder listed its files")
        await self._store.sync()

    async def _copy_page(self, page: list[Item], share: int, absent: Sequence[int]) -> None:
        jobs: list[Job] = []
        for item in await self._news(page, share):
            job = self._jobs.want(
                item.index, share, danger.rank(item.index, share, TOTAL_SHARES - len(absent), absent), listed=True
            )
            if not job:
                raise queue_full()
            job.spare = bool(absent)
            jobs.append(job)
        for job in jobs:
            tries = job.failures
            while tries < _COPY_TRIES and self._jobs.jobs.get((job.index, share)) is job:
                failure = await self._jobs.outcome(job)
                if not failure:
                    break
                if failure.reason == Reason.DISK_FULL:
                    raise Refusal(failure.reason, failure.detail)
                tries = 0 if failure.reason == Reason.BUSY else job.failures

    async def _news(self, page: list[Item], share: int) -> list[Item]:
        news = []
        for item in page:
            if stock.is_news(item, await self._store.load(item.index), share):
                news.append(item)
            await asyncio.sleep(0)
        return news

    async def _ranked(
        self, seat: Seat, share: int, page: list[Item], covered: list[Buckets]
    ) -> list[tuple[int, bytes]]:
        """What this server lacks, most endangered first. That takes every holder's list, unless there is little."""
        present = self.present(seat.holders)
        missing = [item.index for item in await self._news(page, share)]
        unranked = sum(not self._jobs.is_ranked(index, share) for index in missing)
        if not unranked or unranked + len(self._jobs.jobs) <= WORKERS:
            guess = danger.rank(b"", share, max(NEEDED_SHARES, len(present)), ())
            return [(danger.ROUTINE if self._jobs.is_ranked(index, share) else guess, index) for index in missing]
        listed: dict[bytes, dict[int, Item]] = {index: {} for index in missing}

        async def ask(slot: int) -> None:
            room = _MAX_RANKED_ITEMS
            with suppress(Refusal, TimeoutError):
                async with asyncio.timeout(_RANKING_S):
                    async for items in stock.pages(self._peers, present[slot], covered):
                        for item in items:
                            listed.setdefault(item.index, {})[slot] = item
                        if (room := room - len(items)) <= 0:
                            return

        await asyncio.gather(*map(ask, present))
        known = {item.index for item in page}
        others = [max(items.values(), key=_newness) for index, items in listed.items() if index not in known]
        missing += [item.index for item in await self._news(others, share)]
        return sorted((_rank(index, share, listed[index], present), index) for index in missing)


def _newness(item: Item) -> int:
    return item.sequence


def _rank(index: bytes, share: int, items: dict[int, Item], present: Iterable[int]) -> int:
    """The third newest number is about that of the newest recoverable version."""
    numbers = sorted(map(_newness, items.values()), reverse=True)[:NEEDED_SHARES]
    needed = max((*numbers[-1:], *(item.floor for item in items.values())), default=0)
    live = [slot for slot, item in items.items() if item.sequence >= needed]
    # Below a quorum the absent holders are replaced at once, so their slots are as good as being rebuilt.
    slots = range(TOTAL_SHARES) if len(live) < WRITE_QUORUM else present
    return danger.rank(index, share, len(live), (slot for slot in slots if slot not in live))
