"""The servers that can supply one version: finding them, ranking them, and asking them to keep it."""

import asyncio
from collections.abc import Callable, Container, Sequence
from contextlib import suppress

from tenfold.format import tree
from tenfold.format.chunks import NEEDED_SHARES, RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.net.pieces import MAX_DATAGRAM_MESSAGE_BYTES
from tenfold.peers.peers import Peers
from tenfold.peers.round import Round
from tenfold.peers.timing import LATE_S, PIN_EVERY_S
from tenfold.protocol.file.reading import Source, distinct_shares
from tenfold.protocol.membership.addresses import introducers_of
from tenfold.protocol.wire.messages import Look, Message, Pin, Pinned, Refused, Report

_RELAYED_S = 0.5
"""What a stream from a closed server counts as. It takes longer to open, and may use a third volunteer's line."""


def is_final(reply: Message | None) -> bool:
    """Whether an honest server has nothing more to give than this."""
    return reply.reason in (Reason.NOT_HELD, Reason.DAMAGED) if isinstance(reply, Refused) else reply is not None


class Suppliers:
    def __init__(self, peers: Peers, header: Header, sources: list[Source]) -> None:
        self.peers = peers
        self.header = header
        self.sources = sources
        self.let_down: dict[bytes, None] = {}
        """Servers that were asked for a part of this version and did not deliver it."""
        self.unanswered: set[bytes] = set()
        """Those that were silent or busy, and so may have that part after all."""
        self.gaps: dict[Source, list[Span]] = {}
        """The chunks that incomplete copies were last said to lack. That only says whom to ask first."""
        self.thrifty = False
        """Never ask more servers at once than are needed, and be slow to ask another."""
        self.presumed = False
        """This device saved the version and has not asked since. If it has gone, searching is a waste of time."""
        self.listed: list[Source] = []
        """If there are any, a search would find no others, and is not made."""
        self._pinned_at = -PIN_EVERY_S
        self._searching: asyncio.Lock | None = None
        self._vain_searches = 0
        self._vain_at = -LATE_S

    def add_sources(self, sources: list[Source]) -> None:
        self.sources = list(dict.fromkeys(self.sources + sources))

    def by_cost(self, sources: list[Source], span: Span) -> list[Source]:
        def rank(source: Source) -> tuple[bool, float]:
            cost_s = self.peers.cost_s(source[0]) + (source[0] in self.let_down)
            may_be_relayed = needs_stream and introducers_of(self.peers.link(source[0]).server)
            return self.lacks(source, span), cost_s + (_RELAYED_S if may_be_relayed else 0)

        needs_stream = span[1] * RECORD_BYTES > MAX_DATAGRAM_MESSAGE_BYTES
        return sorted(sources, key=rank)

    def lacks(self, source: Source, span: Span) -> bool:
        return source in self.gaps and bool(tree.clip(self.gaps[source], *span))

    def note_gaps(self, source: Source, missing: Sequence[Span], asked: Span) -> None:
        """A source has refused some chunks as damaged. Unless it says which, it is taken to lack them all."""
        gaps = tree.merge(missing)
        self.gaps[source] = gaps if tree.clip(gaps, *asked) else [asked]

    def note_reply(self, key: bytes, reply: Message | None) -> None:
        if not is_final(reply):
            self.unanswered.add(key)

    def pieces(self, span: Span) -> list[Span]:
        """The span, cut so that each source has all of a piece or none of it."""
        return tree.cut(span, self.gaps.values())

    def keep_pinned(self) -> None:
        """Ask the holders to keep this version readable. Call it often during a long read; it paces itself."""
        if self.peers.host.now() - self._pinned_at >= PIN_EVERY_S:
            self._pin([*self.peers.groups.holders(self.header.index).servers, *(key for key, _ in self.sources)])

    async def find_sources(self, *, beyond: Container[Source] = ()) -> None:
        """Ask around until three shares are known besides those in `beyond`: the holders, then other servers."""

        def enough() -> bool:
            return distinct_shares(source for source in self.sources if source not in beyond) >= NEEDED_SHARES

        if self.listed:
            return self.add_sources(self.listed)
        if self.thrifty and beyond and self.peers.host.now() < self._vain_at + LATE_S:
            return  # Repair goes on past each chunk that it cannot get, and must not search again for every one.
        # Many fetches fail together when a version goes, and one search answers them all.
        self._searching = self._searching or asyncio.Lock()
        behind, vain = self._searching.locked(), self._vain_searches
        async with self._searching:
            if self._vain_searches == vain and not (behind and enough()):
                await self._search(enough)
                if not enough():
                    self._vain_searches, self._vain_at = vain + 1, self.peers.host.now()

    async def versions(self) -> dict[Header, list[Source]]:
        """Each version that the group's servers have, with its sources: this one first, and then from the newest."""
        index, groups = self.header.index, self.peers.groups
        listing = _Listing(self.peers, index)
        for key in dict.fromkeys((*listing.holders.servers, *groups.other_sources(index))):
            listing.send(key, Look(listing.holders.stamp, index))
        await listing.signal.until(lambda: not listing.expects_more(), self.peers.late_s)
        headers = [self.header, *sorted(listing.sources, key=lambda header: header.version, reverse=True)]
        return {header: listing.sources.get(header, []) for header in headers}

    async def _search(self, enough: Callable[[], bool]) -> None:
        holders = self._pin(self.peers.groups.holders(self.header.index).servers)
        await holders.signal.until(lambda: enough() or not holders.expects_more(), self.peers.late_s)
        if not enough():
            others = self._pin(self.peers.groups.other_sources(self.header.index))
            await others.signal.until(lambda: enough() or not others.expects_more(), self.peers.late_s)

    def _pin(self, servers: Sequence[bytes]) -> Round:
        self._pinned_at = self.peers.host.now()
        pinning = _Pinning(self)
        for key in dict.fromkeys(servers):
            pinning.send(key, Pin(self.header.index, self.header.id))
        return pinning


class _Pinning(Round):
    def __init__(self, suppliers: Suppliers) -> None:
        super().__init__(suppliers.peers, suppliers.header.index)
        self._suppliers = suppliers

    def agrees(self, key: bytes, reply: Message) -> bool:
        if isinstance(reply, Pinned):
            self._suppliers.add_sources([(key, share) for share in reply.shares])
        return False


class _Listing(Round):
    def __init__(self, peers: Peers, index: bytes) -> None:
        super().__init__(peers, index)
        self.sources: dict[Header, list[Source]] = {}

    def agrees(self, key: bytes, reply: Message) -> bool:
        with suppress(Refusal):
            for raw, share in reply.copies if isinstance(reply, Report) else ():
                self.sources.setdefault(Header.expect(self.peers.verified(raw, self.index)), []).append((key, share))
        return False
