"""Records moving between servers, within the budgets of both."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from typing import NamedTuple

from tenfold.base.waiting import Signal
from tenfold.format import chunks, tree, validate
from tenfold.format.chunks import HASH_BYTES, MAX_CHUNKS, NEEDED_SHARES, RECORD_BYTES, TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.peers.fetch import INLINE_CHUNKS, Fetcher, compute, records_in
from tenfold.peers.peers import Peers
from tenfold.peers.timing import LATE_S, MOMENT_S, cost_s
from tenfold.protocol.file.danger import WAITED_FOR, turn_at_source
from tenfold.protocol.wire.compare_messages import MAX_RANGE_BITS, GetHeads, Heads, Range
from tenfold.protocol.wire.messages import Message, Records, Refused
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS, Supply
from tenfold.server.limits.budget import Transfers
from tenfold.server.limits.flow import TIMING_GAP_S
from tenfold.server.serving.shares import Shares
from tenfold.store.store import Run, Urgency

_QUEUE_S = 2.0
"""How long a request waits for the supplier's budget before it is told to try elsewhere."""
_RERANK_S = 1.0
_REPLY_S = 20.0
_PRESSING_REPLY_S = LATE_S
_BUSY_TRIES = 300
_BUSY_PAUSE_S = 0.1
_NOTHING = GetHeads(Range(MAX_RANGE_BITS, 0), [])
"""Every release answers this at once, in a few bytes and without its disk."""


def time_soon(peers: Peers, transfers: Transfers, key: bytes) -> None:
    """At a random moment, since a question that left with the requests would come back ahead of their replies."""
    host, link = peers.host, peers.link(key)

    def on_reply(asked_at: float, reply: Message | None) -> None:
        if isinstance(reply, Heads):
            transfers.flow.note_delay(key, max(0.0, host.now() - asked_at - link.least_s), host.now())

    def ask() -> None:
        link.send(_NOTHING, partial(on_reply, host.now()))

    asyncio.get_running_loop().call_later(host.random.uniform(0, 2 * TIMING_GAP_S), ask)


class BadVersionError(Exception):
    """Valid shares of the version do not re-encode to its leaves, so its writer coded it wrongly."""

    def __init__(self, chunk: int) -> None:
        self.chunk = chunk


class Fetched(NamedTuple):
    run: Run
    header: Header
    proved: dict[Node, bytes]
    """The hashes of that version which came with the records."""
    proof: bytes
    coded: bytes = b""
    """Every share follows from this. It is there only if the records were rebuilt, and not copied."""


class _Offer(NamedTuple):
    key: bytes
    share: int
    fetcher: Fetcher
    """Of the version under which the server has the records."""


def urgency_of(rank: int) -> Urgency:
    return Urgency.MEMBER if rank == WAITED_FOR else Urgency.REPAIR


async def supply(shares: Shares, transfers: Transfers, request: Supply) -> Records:
    copy = await shares.readable(request.index, request.version, request.share)
    shares.check_present(copy, request.first, request.count)
    try:
        async with transfers.transfer(request.count * RECORD_BYTES, request.rank, shares.peers.host.now(), _QUEUE_S):
            with shares.store.working_for(urgency_of(request.rank)):
                records, proof = await shares.records(copy, request.first, request.count)
    except TimeoutError:
        raise Refusal(Reason.BUSY, "this server is at its limit for repair traffic") from None
    transfers.charge(len(proof))
    return Records(request.first, records, proof)


class Intake:
    """Gets one share's records of one version: from a server that has that very share, or else from three others.

    A reader asks a further server as soon as one is slow. Here time matters less than bytes, so nothing is asked twice.
    Each of the `others` is another version that will do as well, and the chunks in which it differs.
    """

    def __init__(
        self,
        fetcher: Fetcher,
        others: Sequence[tuple[Fetcher, list[Span]]],
        share: int,
        transfers: Transfers,
        rank: Callable[[], int],
    ) -> None:
        self._fetcher = fetcher
        self._differing = dict([(fetcher, []), *others])
        self._peers = fetcher.peers
        self._share = share
        self._transfers = transfers
        self._rank = rank
        self._since = fetcher.peers.host.now()
        self._busy: dict[bytes, int] = {}
        self._gaps: dict[_Offer, list[Span]] = {}
        """The chunks that are not worth asking for again."""
        self._searched = False
        self._sources_in_doubt = False
        self._checking = asyncio.Lock()

    def portion_chunks(self) -> int:
        fitting = self._transfers.portion_bytes(self._rank()) // (NEEDED_SHARES * RECORD_BYTES)
        return min(MAX_SUPPLY_CHUNKS, 1 << max(1, fitting).bit_length() - 1)

    def pieces(self, span: Span) -> list[Span]:
        return tree.cut(span, [*self._gaps.values(), *self._differing.values()])

    async def records(self, first: int, count: int) -> Fetched | None:
        """None if too few servers have all of these chunks. They may still have some `pieces` of them."""
        span, good = (first, count), dict[int, Fetched]()
        for attempt in range(_BUSY_TRIES):
            if attempt > TOTAL_SHARES:
                self._fetcher.keep_pinned()
                await asyncio.sleep(_BUSY_PAUSE_S)
            await self._check_sources()
            if offers := self._choose(span, good):
                async with self._turn(len(offers) * count * RECORD_BYTES):
                    if self._transfers.take_timing():
                        time_soon(self._peers, self._transfers, self._peers.host.random.choice(offers).key)
                    await asyncio.gather(*(self._ask(offer, span, good) for offer in offers))
                    if self._share in good:
                        return good[self._share]
                    if len({fetched.run.leaves for fetched in good.values()}) > 1:
                        return None  # Two versions differ here after all, which is no fault of either's writer.
                    if len(good) >= NEEDED_SHARES:
                        return await compute(self._peers.host, count, partial(self._recode, good))
            elif self._searched or len(self.pieces(span)) > 1:
                return None
            else:
                await self._fetcher.find_sources(beyond=[offer[:2] for offer in self._gaps])
                self._searched = True
        raise Refusal(Reason.BUSY, "the servers that have it are busy with files in more danger")

    async def _check_sources(self) -> None:
        """When one source has failed, the version may be going everywhere. Two shares of a portion would be wasted."""
        async with self._checking:
            if self._sources_in_doubt:
                self._fetcher.sources = []
                await self._fetcher.find_sources()
                self._sources_in_doubt = self._searched = False

    @contextlib.asynccontextmanager
    async def _turn(self, size: int) -> AsyncIterator[None]:
        """A save may come to wait for this share at any time, so the rank is worked out again and again."""
        async with contextlib.AsyncExitStack() as stack:
            while True:
                with contextlib.suppress(TimeoutError):
                    await stack.enter_async_context(
                        self._transfers.transfer(size, self._rank(), self._since, _RERANK_S)
                    )
                    break
            yield

    def _choose(self, span: Span, good: dict[int, Fetched]) -> list[_Offer]:
        own = self._peers.key
        fetchers = (fetcher for fetcher, differing in self._differing.items() if not tree.clip(differing, *span))
        offers = (_Offer(*source, fetcher) for fetcher in fetchers for source in fetcher.sources)
        usable = [
            offer
            for offer in offers
            if offer.share not in good and offer[:2] != (own, self._share)
            if not tree.clip(self._gaps.get(offer, []), *span)
        ]
        self._peers.host.random.shuffle(usable)
        usable.sort(
            key=lambda offer: (
                offer.key in offer.fetcher.let_down,
                self._busy.get(offer.key, 0),
                offer.share != self._share,
                offer.key != own,
                int(20 * cost_s(self._peers.link(offer.key))),
            )
        )
        best = {offer.share: offer for offer in reversed(usable)}
        wanted = [offer for offer in usable if best[offer.share] == offer][: NEEDED_SHARES - len(good)]
        if self._share in best and (best[self._share] in wanted or len(good) + len(wanted) < NEEDED_SHARES):
            return [best[self._share]]
        return wanted if len(good) + len(wanted) >= NEEDED_SHARES else []

    async def _ask(self, offer: _Offer, span: Span, good: dict[int, Fetched]) -> None:
        (key, share, fetcher), (first, count) = offer, span
        header = fetcher.header
        turn = turn_at_source(self._rank(), self._transfers.backlog_bytes)
        request = Supply(header.index, header.id, share, first, count, turn)
        reply = await self._reply(key, request, may_hurry=count <= INLINE_CHUNKS and key not in fetcher.let_down)
        if not isinstance(reply, Records):
            self._transfers.charge(-count * RECORD_BYTES)
        if isinstance(reply, Refused) and reply.reason == Reason.BUSY:
            self._busy[key] = self._busy.get(key, 0) + 1
            return
        if isinstance(reply, Refused) and tree.clip(missing := tree.merge(reply.missing), *span):
            self._gaps[offer] = tree.merge([*self._gaps.get(offer, ()), *missing])
            return
        try:
            reply = records_in(reply, count * RECORD_BYTES)
            self._transfers.charge(len(reply.proof))
            leaves = await compute(self._peers.host, count, partial(validate.leaves_of, reply.records, share))
            proved = validate.check_leaves(header, first, leaves, reply.proof)
        except Refusal:
            # One that fails once may only have been slow. It goes last, and is given up if it fails again.
            self._gaps[offer] = tree.merge([*self._gaps.get(offer, ()), span])
            if key in fetcher.let_down:
                self._gaps[offer] = [(0, MAX_CHUNKS)]  # The span may lie past the end of another version.
            fetcher.let_down[key] = None
            self._sources_in_doubt = True
        else:
            good[share] = Fetched(Run(first, reply.records, leaves), header, proved, reply.proof)

    async def _reply(self, key: bytes, request: Supply, *, may_hurry: bool) -> Message | None:
        """A save may come to wait for this share after the request has left, and then the source has less time."""
        link, replies, signal = self._peers.link(key), list[Message | None](), Signal()

        def receive(reply: Message | None) -> None:
            replies.append(reply)
            signal.check()

        def left_s() -> float:
            limit_s = _PRESSING_REPLY_S if may_hurry and self._rank() == WAITED_FOR else _REPLY_S
            return link.owed_since(asked) + limit_s - self._peers.host.now()

        asked = link.send(request, receive)
        while not replies and left_s() > MOMENT_S:
            await signal.until(lambda: replies, min(left_s(), _RERANK_S))
        return replies[0] if replies else None

    def _recode(self, good: dict[int, Fetched]) -> Fetched:
        sealed = chunks.decode(*((share, fetched.run.records) for share, fetched in good.items()))
        records = chunks.records(coded := chunks.encode(sealed), self._share)
        run, header, proved, proof, _ = next(iter(good.values()))
        if (leaves := validate.leaves_of(records, self._share)) != run.leaves:
            differs_at = next(at for at, byte in enumerate(leaves) if byte != run.leaves[at])
            raise BadVersionError(run.first + differs_at // HASH_BYTES)
        return Fetched(Run(run.first, records, run.leaves), header, proved, proof, coded)
