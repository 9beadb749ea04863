"""Building one share of one version from other servers' shares. It enters through staging, like any large write."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial

from tenfold.base.waiting import together
from tenfold.format import tree
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.peers.fetch import Fetcher
from tenfold.peers.round import LATE_S
from tenfold.protocol.file.danger import ROUTINE
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS
from tenfold.server.repair.diff import difference, stored_hashes
from tenfold.server.repair.pace import Pace
from tenfold.server.repair.supply import DamagedSourceError, Intake
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.staging import Staging

_PORTIONS_AT_ONCE = 6
_PIN_AFTER_S = 1.0
"""A superseded version stays readable for a few seconds anyway."""


class BadVersionError(Exception):
    """Valid shares of the version do not re-encode to its leaves, so its writer coded it wrongly."""


def _inside(nodes: list[Node], header: Header) -> list[Node]:
    return [node for node in nodes if sum(tree.span_of(node)) <= header.chunks]


class Pull:
    """It may be aimed at one version after another, and keeps every staged part that the next one has too."""

    def __init__(self, shares: Shares, pace: Pace, share: int) -> None:
        self.rank: Callable[[], int] = lambda: ROUTINE
        self.staging: Staging | None = None
        self.wanted: list[Span] = []
        self._shares = shares
        self._pace = pace
        self._share = share
        self._holes: list[Span] = []
        self._base: Header | None = None
        self._aimed_at = 0.0

    async def aim(self, fetcher: Fetcher, base: Header | None) -> None:
        """Work out what is `wanted` to get from a version held here to the fetcher's."""
        staging = self._restage(fetcher)
        found = await difference(
            fetcher.header, partial(self._theirs, fetcher), base, stored_hashes(self._shares, base, self._share)
        )
        if staging.parts:
            nodes = [node for part in staging.parts.values() for node in part.nodes]
            staging.keep_matching(await self._theirs(fetcher, _inside(nodes, fetcher.header)))
        staged = sorted((first, part.count) for first, part in staging.chosen.items())
        self._base, self._holes = base, tree.subtract(found.holes, staged)
        self.wanted = tree.subtract(found.wanted, staged)

    def aim_at_damage(self, fetcher: Fetcher, damaged: list[Span]) -> None:
        self.close()
        self._restage(fetcher)
        self._base, self._holes, self.wanted = fetcher.header, [], damaged

    async def fetch(self, fetcher: Fetcher) -> None:
        intake = Intake(fetcher, self._share, self._pace, self.rank)
        assert self.staging
        small = not self.staging.parts and sum(count for _, count in self.wanted) <= MAX_SUPPLY_CHUNKS
        self.staging.memory_chunks = MAX_SUPPLY_CHUNKS if small else 0
        portions = (self._take(intake, first, count) for first, count in self._portions(intake))
        try:
            await together(portions, _PORTIONS_AT_ONCE)
        except BaseException:
            if small:  # Its parts are in memory, where those of many waiting jobs would add up.
                self.close()
            raise

    async def commit(self) -> None:
        assert self.staging
        await self.staging.commit(self._base, self._holes)
        self.close()

    async def commit_refill(self, newest: Header | None) -> None:
        """If the version has been superseded meanwhile, refill its successor, wherever that has the same chunks."""
        staging = self.staging
        assert staging
        if newest and not (await self._shares.store.load(newest.index)).find(staging.header.id, self._share):
            staging.aim(newest)
            nodes = [node for part in staging.parts.values() for node in part.nodes]
            staging.keep_matching(await stored_hashes(self._shares, newest, self._share)(_inside(nodes, newest)))
        await staging.commit(staging.header, [])

    def close(self) -> None:
        if self.staging:
            self.staging.close()
        self.staging = None

    def _restage(self, fetcher: Fetcher) -> Staging:
        fetcher.hedge_s, fetcher.thrifty = LATE_S / 4, True
        self._aimed_at = self._shares.peers.host.now()
        self.staging = self.staging or Staging(self._shares, fetcher.header, self._share)
        self.staging.aim(fetcher.header)
        return self.staging

    async def _theirs(self, fetcher: Fetcher, nodes: Sequence[Node]) -> dict[Node, bytes]:
        self._hold(fetcher)
        self._pace.charge(len(nodes) * len(tree.EMPTY))
        return await fetcher.hashes(nodes)

    def _hold(self, fetcher: Fetcher) -> None:
        if self._shares.peers.host.now() - self._aimed_at > _PIN_AFTER_S:
            fetcher.keep_pinned()

    def _portions(self, intake: Intake) -> Iterator[Span]:
        """Aligned, so that their proofs are short and the store can graft them without a read."""
        for first, count in self.wanted:
            stop = first + count
            while first < stop:
                size = intake.portion_chunks()
                count = min(stop - first, size - first % size)
                yield first, count
                first += count

    async def _take(self, intake: Intake, first: int, count: int) -> None:
        assert self.staging
        self._hold(intake.fetcher)
        try:
            records, proof = await intake.records(first, count)
        except DamagedSourceError:
            if count == 1:
                raise
            await self._take(intake, first, count // 2)
            await self._take(intake, first + count // 2, count - count // 2)
            return
        try:
            await self.staging.add(first, records, proof)
        except Refusal:
            raise BadVersionError from None
