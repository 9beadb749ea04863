"""Fetching verified parts of one version from the servers that have it. Only `opened` needs the read key."""

from collections import deque
from collections.abc import Awaitable, Callable, Container, Sequence
from contextlib import suppress
from functools import partial
from typing import Generic, TypeVar

from tenfold.client.peers import Peers
from tenfold.client.round import LATE_S, TOO_MANY_SHED, Round, is_shed
from tenfold.client.waiting import Signal, together
from tenfold.errors import OverloadedError, UnavailableError
from tenfold.format import tree, validate
from tenfold.format.chunks import NEEDED_SHARES, RECORD_BYTES, SALT_BYTES, SEGMENT_CHUNKS, decode_salts, open_records
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.protocol.messages import MAX_RUN_CHUNKS, Fetch, GetHashes, Hashes, Message, Pin, Pinned, Records, Refused
from tenfold.protocol.reading import LIARS, WRITE_QUORUM, Source, distinct_shares

T = TypeVar("T")

INLINE_CHUNKS = 2 * SEGMENT_CHUNKS
"""More than this many chunks are hashed and decoded off the event loop."""
PIN_EVERY_S = 10.0
_RANK_HOLDS_S = 0.25
_QUICK_SOURCES = 5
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

    Any server may be busy for a moment. On a long link one lost packet costs several round trips as well, and a small
    reply next to nothing.
    """
    if count > SEGMENT_CHUNKS:
        return 0
    return 3 if link.far and count <= _FEW_CHUNKS else 1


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
    def __init__(self, peers: Peers, header: Header, sources: list[Source]) -> None:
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
        self._ranked_until = 0.0
        self._pinned_at = -PIN_EVERY_S
        self._misled = False
        self._ahead: dict[Span, _Gathering[bytes]] = {}

    @property
    def recoverable(self) -> bool:
        return distinct_shares(self.sources) >= NEEDED_SHARES

    def add_sources(self, sources: list[Source]) -> None:
        self.sources = list(dict.fromkeys(self.sources + sources))

    def take_acknowledgers(self, sources: list[Source]) -> None:
        """Those that answered first are near and idle. Among them, those used last time have the version ready."""
        used = self.sources[:NEEDED_SHARES]
        self.sources = (
            sorted(sources[:_QUICK_SOURCES], key=lambda source: source not in used) + sources[_QUICK_SOURCES:]
        )
        self._ranked_until = self.peers.host.now() + _RANK_HOLDS_S

    def is_ranked(self) -> bool:
        return not self.let_down and self.peers.host.now() <= self._ranked_until

    def by_cost(self, sources: list[Source]) -> list[Source]:
        return sorted(sources, key=lambda source: cost(self.peers.link(source[0])) + (source[0] in self.let_down))

    def keep_pinned(self) -> None:
        """Ask the holders to keep this version readable. Call it often during a long read; it paces itself."""
        if self.peers.host.now() - self._pinned_at >= PIN_EVERY_S:
            self._pin([*self.peers.groups.holders(self.header.index).servers, *(key for key, _ in self.sources)])

    async def find_sources(self, *, hurry: bool = False, beyond: Container[Source] = ()) -> None:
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
        return await (self._ahead.pop((first, count), None) or self._ask_records(first, count)).result()

    async def opened(self, first: int, count: int, read_key: bytes) -> bytes | None:
        """The plaintext of many chunks, by one job for a thread. None if a reply is bad: `records` finds which."""

        async def take(share: int, reply: Message) -> Records:
            return records_in(reply, count * RECORD_BYTES)

        if self._misled:
            return None
        request = partial(Fetch, self.header.index, self.header.id, first=first, count=count)
        replies = await _Gathering(self, request, take, NEEDED_SHARES, count).result()
        shares = tuple((share, reply.records) for share, reply in replies)
        try:
            plaintext, leaves = await self.peers.host.offload(partial(open_records, read_key, first, shares))
            self.check_leaves(first, leaves, replies[0][1].proof)
        except (ValueError, Refusal):
            self._misled = True
            return None
        return plaintext

    def ask_ahead(self, first: int, count: int) -> None:
        """Send the requests for the next call of `records` now."""
        self._ahead = {(first, count): self._ask_records(first, count)}

    def _ask_records(self, first: int, count: int) -> "_Gathering[bytes]":
        proved: list[bytes] = []

        async def check(share: int, reply: Message) -> bytes:
            reply = records_in(reply, count * RECORD_BYTES)
            leaves = await compute(self.peers.host, count, partial(validate.leaves_of, reply.records, share))
            if leaves not in proved:
                proved.append(self.check_leaves(first, leaves, reply.proof))
            return reply.records

        request = partial(Fetch, self.header.index, self.header.id, first=first, count=count)
        return _Gathering(self, request, check, NEEDED_SHARES, count)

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
        return decode_salts(*await _Gathering(self, request, check, NEEDED_SHARES, MAX_RUN_CHUNKS).result())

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
        [(_, tiling)] = await _Gathering(self, request, check, 1, len(nodes) // 2).result()
        self.remember(tiling)
        return tiling


class _Gathering(Generic[T]):
    """Good replies for `needed` distinct shares. One more server is asked for each failure or overdue reply.

    The first requests leave at once. `count` is about how many chunks' work one reply is.
    """

    def __init__(
        self,
        fetcher: Fetcher,
        request: Callable[[int], Message],
        check: Callable[[int, Message], Awaitable[T]],
        needed: int,
        count: int,
    ) -> None:
        self._fetcher = fetcher
        self._peers = peers = fetcher.peers
        self._request = request
        self._check = check
        self._needed = needed
        self._bulk = count > SEGMENT_CHUNKS
        self._good: dict[int, T] = {}
        self._asked: set[Source] = set()
        self._awaited: list[Source] = []
        self._inbox: deque[tuple[Source, Message | None]] = deque()
        self._signal = Signal()
        self._shed = self._disowned = self._spare = 0
        if fetcher.sources and not fetcher.thrifty:
            self._spare = min(needed, spares(peers.link(fetcher.sources[0][0]), count))
        self._ask(fetcher.sources if fetcher.is_ranked() and not self._bulk else fetcher.by_cost(fetcher.sources))

    async def result(self) -> list[tuple[int, T]]:
        fetcher, peers, good = self._fetcher, self._peers, self._good
        deadline = peers.host.now() + peers.timeout_s
        searched = False
        while len(good) < self._needed:
            if len(good) + len(self._awaited) < self._needed + self._spare:
                self._ask(fetcher.by_cost(self._unasked()))
            overdue = peers.host.now() > deadline
            coming = {*good, *(share for _, share in self._awaited)}
            if overdue or len(coming) < self._needed:
                unasked = self._unasked()
                if len(coming) < self._needed and not unasked and not searched:
                    known = len(fetcher.sources)
                    await fetcher.find_sources(beyond={source for source in self._asked if source[1] not in coming})
                    searched = len(fetcher.sources) == known  # One that found some may have ended before all answered.
                    continue
                if overdue or len(coming.union(share for _, share in unasked)) < self._needed:
                    fetcher.let_down |= {key: None for key, _ in self._awaited if overdue}
                    raise FetchError(f"only {len(good)} of the {self._needed} shares needed could be fetched")
            usual_s = min([LATE_S, *(peers.link(key).round_trip_s for key, _ in self._awaited)])
            if not await self._signal.until(
                self._worth_waking, (LATE_S if self._bulk else fetcher.hedge_s) + 3 * usual_s
            ):
                if self._unasked():
                    self._spare += 1
                elif not searched:
                    fetcher.keep_pinned()
            while self._inbox and len(good) < self._needed:
                if await self._take(*self._inbox.popleft()):
                    deadline = peers.host.now() + peers.timeout_s
        return list(good.items())

    def _unasked(self) -> list[Source]:
        return [source for source in self._fetcher.sources if source not in self._asked and source[1] not in self._good]

    def _ask(self, sources: list[Source]) -> None:
        """Ask the first of these until enough are awaited. A second source of a share comes after all others."""
        wanted = self._needed + self._spare - len(self._good)
        shares = [share for _, share in self._awaited]
        for repeats in False, True:
            for source in sources:
                if len(shares) >= wanted:
                    return
                if source not in self._asked and (repeats or source[1] not in shares):
                    self._peers.link(source[0]).send(self._request(source[1]), partial(self._receive, source))
                    self._asked.add(source)
                    self._awaited.append(source)
                    shares.append(source[1])

    def _receive(self, source: Source, reply: Message | None) -> None:
        self._inbox.append((source, reply))
        self._signal.check()

    def _worth_waking(self) -> bool:
        wanted = 1 if self._bulk else min(self._needed - len(self._good), len(self._awaited))
        return len(self._inbox) >= wanted or any(reply is None for _, reply in self._inbox)

    async def _take(self, source: Source, reply: Message | None) -> bool:
        self._awaited.remove(source)
        if isinstance(reply, Refused):
            self._shed += is_shed(reply)
            if self._shed >= TOO_MANY_SHED:
                raise ShedFetchError
            self._disowned += reply.reason == Reason.NOT_HELD
            if self._fetcher.presumed and self._disowned > LIARS:
                raise GoneError("the servers no longer hold that version")
        try:
            if reply is None:
                raise Refusal(Reason.NOT_HELD)
            self._good[source[1]] = await self._check(source[1], reply)
        except Refusal:
            self._fetcher.let_down[source[0]] = None
            return False
        return True
