"""Turning a draft into a tree and sending it. A small change is one message; `multipart` has the large ones."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Iterable
from functools import partial

from tenfold.base.waiting import together
from tenfold.client.local.source import Progress
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.format import chunks, tree
from tenfold.format.chunks import HASH_BYTES, NEEDED_SHARES, SALT_BYTES, TOTAL_SHARES, chunk_count
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Header
from tenfold.format.tree import Node, Span
from tenfold.format.validate import Change
from tenfold.peers.fetch import Fetcher, compute
from tenfold.peers.peers import Peers
from tenfold.peers.round import LATE_S, Round
from tenfold.protocol.wire.messages import Message, Refused, Stored, Write

SLOWEST_UPLINK_BYTES_S = 50_000


class Delivery(Round):
    """The round that stores a version."""

    def __init__(self, peers: Peers, header: Header) -> None:
        super().__init__(peers, header.index)
        self.header = header
        self.highest = 0
        """The highest signed number among the rivals that overtook this version, or 0."""
        self.contended = False
        self.tasks: list[asyncio.Task[None]] = []
        self.progressed_at = self.started_at
        self.silence_s = LATE_S
        """How long it may go without progress."""

    def agrees(self, key: bytes, reply: Message) -> bool:
        if isinstance(reply, Stored):
            self.contended |= reply.contended
            if reply.acknowledged:
                return True
        if isinstance(reply, Stored | Refused) and reply.highest:
            try:
                rival = self.peers.verified(reply.highest, self.index)
            except Refusal:
                return False
            # A claim of the same number is no obstacle, and may be this session's own. Nor are its later versions.
            own = isinstance(rival, Header) and rival.session == self.header.session
            if rival.sequence >= self.header.sequence + isinstance(rival, Claim) and not own:
                self.highest = max(self.highest, rival.sequence)
        return False

    @property
    def may_be_stored(self) -> int:
        """How many servers have the version or may yet get it."""
        refused = [r for r in self.replies.values() if isinstance(r, Refused) and r.reason != Reason.FAILED]
        return TOTAL_SHARES - len(refused)

    async def outcome(self) -> bool:
        """Whether seven servers acknowledge. Returns as soon as they have, or cannot."""
        while not (self.complete or self.hopeless or self.highest):
            left_s = self.progressed_at + self.silence_s - self.peers.host.now()
            if left_s <= 0:
                return False
            await self.signal.until(lambda: self.complete or self.hopeless or self.highest, left_s)
        if not self.complete:
            await self.linger()
        return self.complete


class Upload(ABC):
    """A draft on its way to becoming a version: `seal` it, sign its `root`, and `send` it."""

    def __init__(self, peers: Peers, draft: Draft, read_key: bytes) -> None:
        self.root = b""
        self._peers = peers
        self.draft = draft
        self._key = read_key
        # A version that drops all of its base can be stored without it, also where repair cannot bring it.
        self._base = None if draft.snapshot and draft.snapshot.size and not draft.kept_chunks else draft.snapshot
        self._chunks = chunk_count(draft.size)
        self._holes: list[Span] = []
        self._tiling: dict[Node, bytes] = {}

    @abstractmethod
    async def seal(self) -> None: ...

    @abstractmethod
    def send(self, delivery: Delivery, order: Iterable[int], progress: Progress | None, *, more: bool) -> None:
        """Start sending the version to all its holders, in this order of their shares."""

    def successor(self, header: Header) -> Snapshot:
        """The version that has been sent. Until it is saved, the base's sources are taken to have it."""
        snapshot = Snapshot(Fetcher(self._peers, header, self._base.fetcher.sources if self._base else []), self._key)
        snapshot.fetcher.presumed = True
        self._pass_caches_to(snapshot)
        return snapshot

    def _pass_caches_to(self, snapshot: Snapshot) -> None:
        snapshot.fetcher.remember(self._tiling)

    def _plan(self, written: list[Span]) -> Change:
        """Chunks that were cut off and not written again become holes."""
        kept_chunks = self.draft.kept_chunks
        old_chunks = self._base.header.chunks if self._base else 0
        cut_chunks = min(old_chunks, self._chunks) - kept_chunks
        self._holes = tree.subtract([(kept_chunks, cut_chunks)], written) if cut_chunks > 0 else []
        return Change(old_chunks, self._chunks, written, self._holes)

    def _fold(self, change: Change, known: dict[Node, bytes], written: dict[Node, bytes]) -> None:
        self._tiling = change.new_tiling({node: known[node] for node in change.kept}, written)
        self.root = tree.fold(self._tiling, self._chunks)


class SmallUpload(Upload):
    """A draft whose changes are all in memory, and fit one message."""

    def __init__(self, peers: Peers, draft: Draft, read_key: bytes) -> None:
        super().__init__(peers, draft, read_key)
        self._hashes = b""
        self._coded: list[tuple[int, bytes]] = []

    async def seal(self) -> None:
        draft = self.draft
        spans = draft.spans()
        change = self._plan(spans)
        needed = change.kept + change.replaced
        known = await self._base_hashes(needed, spans)
        self._hashes = b"".join([known[node] for node in needed])
        written: dict[Node, bytes] = {}
        for first, count in spans:
            plaintext = b"".join([draft.whole[at] for at in range(first, first + count)])
            salts = self._peers.host.random.randbytes(count * SALT_BYTES)
            coded, leaves = await compute(
                self._peers.host, count, partial(chunks.code, self._key, first, plaintext, salts)
            )
            self._coded.append((first, coded))
            written |= {(0, first + at): leaves[at * HASH_BYTES : (at + 1) * HASH_BYTES] for at in range(count)}
        self._fold(change, known, written)

    def send(self, delivery: Delivery, order: Iterable[int], progress: Progress | None, *, more: bool) -> None:
        header, holders = delivery.header, delivery.holders
        base = self._base.header.id if self._base else None
        for share in order:
            key = holders.servers[share]
            runs = [(first, chunks.records(coded, share)) for first, coded in self._coded]
            delivery.send(key, Write(holders.stamp, header.raw, base, share, runs, self._holes, self._hashes, more))
        sent_bytes = sum(len(coded) for _, coded in self._coded) * TOTAL_SHARES // NEEDED_SHARES
        delivery.silence_s += sent_bytes / SLOWEST_UPLINK_BYTES_S

    def _pass_caches_to(self, snapshot: Snapshot) -> None:
        """It takes over whatever the base had cached that still holds."""
        base = self._base
        if base and self.draft.kept_chunks == base.header.chunks:
            snapshot.changes = self._tiling
            snapshot.cache, base.cache = base.cache, {}
            snapshot.fetcher.nodes, base.fetcher.nodes = base.fetcher.nodes, {}
        super()._pass_caches_to(snapshot)
        snapshot.cache |= self.draft.whole
        snapshot.trim_cache()

    async def _base_hashes(self, nodes: list[Node], spans: list[Span]) -> dict[Node, bytes]:
        """Fetch what the edit needs of its base, chunks and hashes, in one round trip."""
        draft, base = self.draft, self._base
        edges_are_fetched = all(first in draft.patches and first + count - 1 in draft.patches for first, count in spans)
        if base and draft.patches and not edges_are_fetched:
            await together((job() for job in (draft.resolve, partial(base.fetcher.hashes, nodes))), 2)
        await draft.resolve()
        return await base.fetcher.hashes(nodes) if base else {}
