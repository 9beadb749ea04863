"""Fetching verified parts of one version from the servers that have it. No read key is needed."""

from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from tenfold.client.peers import Peers
from tenfold.client.round import LATE_S, TOO_MANY_SHED, Round, is_shed
from tenfold.client.waiting import Signal, together
from tenfold.errors import OverloadedError, UnavailableError
from tenfold.format import tree, validate
from tenfold.format.chunks import NEEDED_SHARES, RECORD_BYTES, SALT_BYTES, SEGMENT_CHUNKS, decode_salts
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.protocol.messages import MAX_RUN_CHUNKS, Fetch, GetHashes, Hashes, Message, Pin, Pinned, Records, Refused
from tenfold.protocol.reading import LIARS, WRITE_QUORUM, Source, distinct_shares

T = TypeVar("T")

INLINE_CHUNKS = 2 * SEGMENT_CHUNKS
"""More than this many chunks are hashed and decoded off the event loop."""
PIN_EVERY_S = 10.0
_RANK_HOLDS_S = 0.25
_FAR_S = 0.008
_FEW_CHUNKS = 10
_NODES_PER_REQUEST = 192
_MAX_CACHED_NODES = 50_000


class FetchError(UnavailableError):
    """Too few servers delivered this version. Another version may do."""


class GoneError(FetchError):
    """A version that this device saved has been dropped, most likely for another device's."""


class ShedFetchError(FetchError, OverloadedError):
    pass


def cost(link: Link) -> float:
    """About how long this server would take to answer."""
    return link.down * LATE_S + link.silent_s() + link.round_trip_s * (1 + link.backlog)


def spares(link: Link, count: int) -> int:
    """How many more servers than needed to ask for this many chunks.

    On a long link one lost packet costs several round trips, and a small reply next to nothing.
    """
    if count > SEGMENT_CHUNKS or 0 < link.round_trip_s < _FAR_S:
        return 0
    return 3 if count <= _FEW_CHUNKS else 1


async def compute(host: Host, count: int, work: Callable[[], T]) -> T:
    """Do some work on this many chunks, off the event loop if it would hold other requests up."""
    return await host.offload(work) if count > INLINE_CHUNKS else work()


def records_in(reply: Message | None, length: int) -> Records:
    """The reply, if it has this many bytes of records. They are not yet validated."""
    if not isinstance(reply, Records) or len(reply.records) != length:
        raise Refusal(Reason.NOT_HELD)
    return reply


class _Pinning(Round):
    def __init__(self, fetcher: "Fetcher") -> None:
        super().__init__(fetcher.peers, fetcher.header.index)
        self._fetcher = fetcher

    def agrees(self, key: bytes, reply: Message) -> bool:
        if isinstance(reply, Pinned):
            self._fetcher.add_sources([(key, share) for share in reply.shares])
        return False


class Fetcher:
    def __init__(self, peers: Peers, header: Header, sources: list[Source], *, ranked: bool = False) -> None:
        """`ranked` says that the sources are in order of how quickly they have just answered."""
        self.peers = peers
        self.header = header
        self.sources = sources
        self.nodes: dict[Node, bytes] = {}
        """Hashes that have been proved to belong to this version."""
        self.let_down: dict[bytes, None] = {}
        """Servers that were asked for a part of this version and did not deliver it."""
        self.hedge_s = 0.002
        """How much later than usual a small reply may be before another server is asked as well."""
        self.thrifty = False
        """Never ask more servers at once than are needed."""
        self.presumed = False
        """This device saved the version and has not asked since. If it has gone, searching is a waste of time."""
        self._ranked_until = peers.host.now() + _RANK_HOLDS_S if ranked else 0.0
        self._pinned_at = -PIN_EVERY_S

    @property
    def recoverable(self) -> bool:
        return distinct_shares(self.sources) >= NEEDED_SHARES

    def add_sources(self, sources: list[Source]) -> None:
        self.sources = list(dict.fromkeys(self.sources + sources))

    def keep_pinned(self) -> None:
        """Ask the holders to keep this version readable. Call it often during a long read; it paces itself."""
        if self.peers.host.now() - self._pinned_at >= PIN_EVERY_S:
            self._pin([*self.peers.groups.holders(self.header.index).servers, *(key for key, _ in self.sources)])

    async def find_sources(self, *, hurry: bool = False, beyond: Sequence[Source] = ()) -> None:
        """Ask around until three shares are known besides those in `beyond`: the holders, then other servers."""

        def enough() -> bool:
            return distinct_shares(source for source in self.sources if source not in beyond) >= NEEDED_SHARES

        holders = self._pin(self.peers.groups.holders(self.header.index).servers)
        await holders.signal.until(
            lambda: enough() or not holders.expects_more() or (hurry and len(holders.replies) >= WRITE_QUORUM), LATE_S
        )
        if not (hurry or enough()):
            others = self._pin(self.peers.groups.stand_ins(self.header.index))
            await others.signal.until(lambda: enough() or not others.expects_more(), LATE_S)

    def check_leaves(self, first: int, leaves: bytes, proof: bytes) -> bytes:
        self.remember(validate.check_leaves(self.header, first, leaves, proof))
        return leaves

    async def records(self, first: int, count: int) -> list[tuple[int, bytes]]:
        """Three shares' validated records of up to MAX_RUN_CHUNKS chunks, as arguments for `chunks.decode`."""
        proved: list[bytes] = []

        async def check(share: int, reply: Message) -> bytes:
            reply = records_in(reply, count * RECORD_BYTES)
            leaves = await compute(self.peers.host, count, partial(validate.leaves_of, reply.records, share))
            if leaves not in proved:
                proved.append(self.check_leaves(first, leaves, reply.proof))
            return reply.records

        request = partial(Fetch, self.header.index, self.header.id, first=first, count=count)
        return await self._gather(request, check, NEEDED_SHARES, count)

    async def salts(self, first: int, count: int) -> bytes:
        """The salts of some chunks. They are not proved; a wrong one only makes its chunk look changed."""

        async def check(share: int, reply: Message) -> bytes:
            return records_in(reply, count * SALT_BYTES).records

        request = partial(Fetch, self.header.index, self.header.id, first=first, count=count, salts=True)
        for key, share in self.sources:
            link = self.peers.link(key)
            if share == 0 and key not in self.let_down and not link.down:  # Share 0 has the salts as they are.
                reply = await link.ask(request(share=0), LATE_S)
                if isinstance(reply, Records) and len(reply.records) == count * SALT_BYTES:
                    return reply.records
                self.let_down[key] = None
        return decode_salts(*await self._gather(request, check, NEEDED_SHARES, MAX_RUN_CHUNKS))

    async def hashes(self, nodes: Sequence[Node]) -> dict[Node, bytes]:
        """The proved hashes of nodes inside the file, none of which covers another."""
        with suppress(KeyError):
            return dict(zip(nodes, map(self.nodes.__getitem__, nodes), strict=True))
        found = {node: self.nodes[node] for node in nodes if node in self.nodes}
        missing = sorted((node for node in nodes if node not in found), key=tree.span_of)
        batches = [missing[at : at + _NODES_PER_REQUEST] for at in range(0, len(missing), _NODES_PER_REQUEST)]
        if len(batches) == 1:
            tilings = [await self._tiling(missing)]
        else:
            tilings = await together(map(self._tiling, batches), 8)
        for batch, tiling in zip(batches, tilings, strict=True):
            found |= {node: tiling[node] for node in batch}
        return found

    def _pin(self, servers: Sequence[bytes]) -> Round:
        self._pinned_at = self.peers.host.now()
        pinning = _Pinning(self)
        for key in dict.fromkeys(servers):
            pinning.send(key, Pin(self.header.index, self.header.id))
        return pinning

    def remember(self, nodes: dict[Node, bytes]) -> None:
        if len(self.nodes) > _MAX_CACHED_NODES:
            self.nodes = {}
        self.nodes |= nodes

    async def _tiling(self, nodes: list[Node]) -> dict[Node, bytes]:
        wanted = nodes + tree.around(map(tree.span_of, nodes), self.header.chunks)

        async def check(share: int, reply: Message) -> dict[Node, bytes]:
            if not isinstance(reply, Hashes):
                raise Refusal(Reason.NOT_HELD)
            tiling = tree.unpack(wanted, reply.hashes)
            validate.check_tiling(self.header, tiling)
            return tiling

        request = partial(GetHashes, self.header.index, self.header.id, nodes=wanted)
        [(_, tiling)] = await self._gather(request, check, 1, len(nodes) // 2)
        self.remember(tiling)
        return tiling

    async def _gather(
        self,
        request: Callable[..., Message],
        check: Callable[[int, Message], Awaitable[T]],
        needed: int,
        count: int,
    ) -> list[tuple[int, T]]:
        """Good replies for `needed` distinct shares. One more server is asked for each failure or overdue reply.

        `count` is about how many chunks' work one reply is.
        """
        peers = self.peers
        good: dict[int, T] = {}
        asked: dict[Source, bool] = {}  # True while the reply is outstanding.
        inbox: deque[tuple[Source, Message | None]] = deque()
        signal = Signal()
        deadline = peers.host.now() + peers.timeout_s
        searched = False
        bulk = count > SEGMENT_CHUNKS
        spare = 0 if self.thrifty or not self.sources else min(needed, spares(peers.link(self.sources[0][0]), count))
        shed = disowned = 0

        def receive(source: Source, reply: Message | None) -> None:
            inbox.append((source, reply))
            signal.check()

        def worth_waking() -> bool:
            wanted = 1 if bulk else min(needed - len(good), sum(asked.values()))
            return len(inbox) >= wanted or not all(reply for _, reply in inbox)

        while len(good) < needed:
            awaited = [source[1] for source, outstanding in asked.items() if outstanding]
            unasked = [source for source in self.sources if source not in asked and source[1] not in good]
            if asked or bulk or self.let_down or peers.host.now() > self._ranked_until:
                unasked.sort(key=lambda source: cost(peers.link(source[0])) + (source[0] in self.let_down))
            while unasked and len(good) + len(awaited) < needed + spare:
                source = next((source for source in unasked if source[1] not in awaited), unasked[0])
                unasked.remove(source)
                asked[source] = True
                awaited.append(source[1])
                peers.link(source[0]).send(request(share=source[1]), partial(receive, source))
            overdue = peers.host.now() > deadline
            if len({*good, *awaited}) < needed and not unasked and not searched:
                known = len(self.sources)
                await self.find_sources(beyond=[source for source in asked if source[1] not in (*good, *awaited)])
                searched = len(self.sources) == known  # One that found some may have ended before all had answered.
                continue
            if not awaited or overdue or len({*good, *awaited, *(share for _, share in unasked)}) < needed:
                self.let_down |= {key: None for (key, _), outstanding in asked.items() if outstanding and overdue}
                raise FetchError(f"only {len(good)} of the {needed} shares needed could be fetched")
            usual_s = min(peers.link(key).round_trip_s for (key, _), outstanding in asked.items() if outstanding)
            if not await signal.until(worth_waking, (LATE_S if bulk else self.hedge_s) + 3 * min(usual_s, LATE_S)):
                if unasked:
                    spare += 1
                elif not searched:
                    self.keep_pinned()
            while inbox and len(good) < needed:
                source, reply = inbox.popleft()
                asked[source] = False
                shed += is_shed(reply)
                if shed >= TOO_MANY_SHED:
                    raise ShedFetchError
                disowned += isinstance(reply, Refused) and reply.reason == Reason.NOT_HELD
                if self.presumed and disowned > LIARS:
                    raise GoneError("the servers no longer hold that version")
                try:
                    if reply is None:
                        raise Refusal(Reason.NOT_HELD)
                    good[source[1]] = await check(source[1], reply)
                    deadline = peers.host.now() + peers.timeout_s
                except Refusal:
                    self.let_down[source[0]] = None
        return list(good.items())
