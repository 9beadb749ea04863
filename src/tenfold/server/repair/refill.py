"""Replacing the rotten chunks of a share that this server holds."""

import asyncio

from tenfold.format import tree
from tenfold.format.statements import Header
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError
from tenfold.server.repair.jobs import Job
from tenfold.server.repair.miscoded import fetch_or_condemn
from tenfold.server.repair.pace import Pace
from tenfold.server.repair.pull import Pull
from tenfold.server.repair.rot import rotten, walk
from tenfold.server.serving.shares import Shares


class Refiller:
    def __init__(self, shares: Shares, pace: Pace) -> None:
        self.refilled_chunks = 0
        self._shares = shares
        self._store = shares.store
        self._peers = shares.peers
        self._pace = pace

    async def verify(self, job: Job) -> None:
        """Read the whole share, and add its rot to the job."""
        job.verify = False
        async for _, _, damaged in walk(self._shares, job.index, job.share):
            job.damaged += tuple(damaged)
            await asyncio.sleep(0)

    async def refill(self, job: Job) -> None:
        """Newest first. Versions share most of their records, and each needs its own refill."""
        suspected, job.damaged, job.again = job.damaged, (), True
        try:
            copies = [copy for copy in (await self._store.load(job.index)).copies if copy.share == job.share]
            failures = []
            for copy in reversed(copies):
                try:
                    await self._refill_version(job, copy.header, tree.merge(suspected))
                except FetchError as failure:
                    failures.append(failure)
            if failures:
                raise failures.pop()
        except BaseException:
            job.damaged = tuple(tree.merge((*suspected, *job.damaged)))
            raise
        newest = (await self._store.load(job.index)).held(job.share)
        if newest and copies and newest.id != copies[-1].header.id:
            job.damaged = tuple(tree.merge((*suspected, *job.damaged)))

    async def _refill_version(self, job: Job, header: Header, suspected: list[tree.Span]) -> None:
        damaged = [span for place in suspected for span in await rotten(self._shares, header, job.share, *place)]
        if not damaged:
            return
        fetcher = Fetcher(self._peers, header, [])
        await fetcher.find_sources(beyond=[(self._peers.key, job.share)])
        pull = Pull(self._shares, self._pace, job.share)
        pull.rank = lambda: job.rank
        try:
            pull.aim_at_damage(fetcher, damaged)
            await fetch_or_condemn(self._store, pull, fetcher)
            await pull.commit_refill((await self._store.load(job.index)).held(job.share))
        finally:
            pull.close()
        self.refilled_chunks += sum(count for _, count in damaged)
        await self._store.durable(job.index)
