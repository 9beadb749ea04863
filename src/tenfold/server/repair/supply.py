"""Records moving between servers, at the pace of both."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from functools import partial

from tenfold.format import chunks, validate
from tenfold.format.chunks import NEEDED_SHARES, RECORD_BYTES, TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.fetch import INLINE_CHUNKS, Fetcher, compute, records_in
from tenfold.peers.gathering import FetchError
from tenfold.peers.round import LATE_S
from tenfold.peers.suppliers import cost
from tenfold.protocol.file.danger import WAITED_FOR
from tenfold.protocol.file.reading import Source
from tenfold.protocol.wire.messages import Records, Refused
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS, Supply
from tenfold.server.repair.pace import Pace
from tenfold.server.serving.shares import Shares

_QUEUE_S = 2.0
"""How long a request waits for the supplier's pace before it is told to try elsewhere."""
_RERANK_S = 1.0
_REPLY_S = 20.0
_PRESSING_REPLY_S = LATE_S
_BUSY_TRIES = 300
_BUSY_PAUSE_S = 0.1


class DamagedSourceError(FetchError):
    """Some sources have rot in these chunks, though perhaps not in the same ones."""


async def supply(shares: Shares, pace: Pace, request: Supply) -> Records:
    header = await shares.readable(request.index, request.version, request.share)
    try:
        async with pace.transfer(request.count * RECORD_BYTES, request.rank, shares.peers.host.now(), _QUEUE_S):
            records, proof = await shares.records(header, request.share, request.first, request.count)
    except TimeoutError:
        raise Refusal(Reason.BUSY, "this server is at its limit for repair traffic") from None
    pace.charge(len(proof))
    return Records(request.first, records, proof)


class Intake:
    """Gets one share's records of one version: from a server that has that very share, or else from three others.

    A reader asks a further server as soon as one is slow. Here time matters less than bytes, so nothing is asked twice.
    """

    def __init__(self, fetcher: Fetcher, share: int, pace: Pace, rank: Callable[[], int]) -> None:
        self.fetcher = fetcher
        self._peers = fetcher.peers
        self._share = share
        self._pace = pace
        self._rank = rank
        self._since = fetcher.peers.host.now()
        self._busy: dict[bytes, int] = {}

    def portion_chunks(self) -> int:
        fitting = self._pace.portion_bytes(self._rank()) // (NEEDED_SHARES * RECORD_BYTES)
        return min(MAX_SUPPLY_CHUNKS, 1 << max(1, fitting).bit_length() - 1)

    async def records(self, first: int, count: int) -> tuple[bytes, bytes]:
        """The records and their proof. They are valid unless the writer coded the version wrongly."""
        good: dict[int, Records] = {}
        failed: dict[Source, str] = {}
        searched = False
        for attempt in range(_BUSY_TRIES):
            if attempt > TOTAL_SHARES:
                self.fetcher.keep_pinned()
                await asyncio.sleep(_BUSY_PAUSE_S)
            if sources := self._choose(good, failed):
                size = len(sources) * count * RECORD_BYTES
                async with self._turn(size):
                    await asyncio.gather(*(self._ask(source, first, count, good, failed) for source in sources))
                    if self._share in good:
                        return good[self._share].records, good[self._share].proof
                    if len(good) >= NEEDED_SHARES:
                        return await self._recode(good, count)
            elif searched:
                break
            else:
                searched = True
                await self.fetcher.find_sources(beyond=list(failed))
        else:
            raise Refusal(Reason.BUSY, "the servers that have it are busy with files in more danger")
        error = DamagedSourceError if Reason.DAMAGED in failed.values() else FetchError
        raise error(f"only {len(good)} of the {NEEDED_SHARES} shares needed could be fetched")

    @contextlib.asynccontextmanager
    async def _turn(self, size: int) -> AsyncIterator[None]:
        """A save may come to wait for this share at any time, so the rank is worked out again and again."""
        async with contextlib.AsyncExitStack() as stack:
            while True:
                with contextlib.suppress(TimeoutError):
                    await stack.enter_async_context(self._pace.transfer(size, self._rank(), self._since, _RERANK_S))
                    break
            yield

    def _choose(self, good: dict[int, Records], failed: dict[Source, str]) -> list[Source]:
        own, let_down = self._peers.key, self.fetcher.let_down
        usable = [source for source in self.fetcher.sources if source not in failed and source[1] not in good]
        self._peers.host.random.shuffle(usable)
        usable.sort(
            key=lambda source: (
                source[0] in let_down,
                self._busy.get(source[0], 0),
                source[1] != self._share,
                source[0] != own,
                int(20 * cost(self._peers.link(source[0]))),
            )
        )
        best = {source[1]: source for source in reversed(usable) if source != (own, self._share)}
        ranked = [source for source in usable if best.get(source[1]) == source]
        wanted = ranked[: NEEDED_SHARES - len(good)]
        if self._share in best and (best[self._share] in wanted or len(good) + len(wanted) < NEEDED_SHARES):
            return [best[self._share]]
        return wanted if len(good) + len(wanted) >= NEEDED_SHARES else []

    async def _ask(
        self, source: Source, first: int, count: int, good: dict[int, Records], failed: dict[Source, str]
    ) -> None:
        key, share = source
        header, rank = self.fetcher.header, self._rank()
        request = Supply(header.index, header.id, share, first, count, rank)
        hasty = rank == WAITED_FOR and count <= INLINE_CHUNKS and key not in self.fetcher.let_down
        reply = await self._peers.ask(key, request, _PRESSING_REPLY_S if hasty else _REPLY_S)
        try:
            if isinstance(reply, Refused) and reply.reason == Reason.BUSY:
                self._busy[key] = self._busy.get(key, 0) + 1
                self._pace.charge(-count * RECORD_BYTES)
                return
            reply = records_in(reply, count * RECORD_BYTES)
            self._pace.charge(len(reply.proof))
            check = partial(validate.check_records, header, share, first, reply.records, reply.proof)
            await compute(self._peers.host, count, check)
        except Refusal:
            failed[source] = reply.reason if isinstance(reply, Refused) else ""
            if not isinstance(reply, Records):
                self._pace.charge(-count * RECORD_BYTES)
            if failed[source] != Reason.DAMAGED:
                self.fetcher.let_down[key] = None
        else:
            good[share] = reply

    async def _recode(self, good: dict[int, Records], count: int) -> tuple[bytes, bytes]:
        def recode() -> bytes:
            sealed = chunks.decode(*((share, reply.records) for share, reply in good.items()))
            return chunks.records(chunks.encode(sealed), self._share)

        records = await compute(self._peers.host, count, recode)
        return records, next(iter(good.values())).proof
