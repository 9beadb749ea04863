"""Turning a draft into a tree and sending it: a small change as one message, a large one as parts and a commit."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial

from tenfold.client.draft import Draft
from tenfold.client.fetch import Fetcher, compute
from tenfold.client.peers import Peers
from tenfold.client.round import LATE_S, Round
from tenfold.client.snapshot import Snapshot
from tenfold.client.source import Progress
from tenfold.client.spool import runs_of
from tenfold.client.waiting import abandon, together
from tenfold.format import chunks, tree
from tenfold.format.chunks import CHUNK_BYTES, HASH_BYTES, NEEDED_SHARES, SALT_BYTES, TOTAL_SHARES, chunk_count
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Header
from tenfold.format.tree import Node, Span
from tenfold.format.validate import Change
from tenfold.protocol.messages import MAX_RUN_CHUNKS, Commit, Done, Message, Part, Refused, Stored, Write
from tenfold.protocol.reading import WRITE_QUORUM

SLOWEST_UPLINK_BYTES_S = 50_000
_QUICK_SOURCES = 5
_PARTS_IN_FLIGHT = 4
_LEAST_PART_CHUNKS = 32
"""What a smaller part counts as."""
_PART_WAIT_S = 0.25


class Delivery(Round):
    """The round that stores a version."""

    def __init__(self, peers: Peers, header: Header) -> None:
        super().__init__(peers, header.index)
        self.header = header
        self.highest = 0
        """The highest signed number among the rivals that overtook this version, or 0."""
        self.contended = False
        self.watched = False
        self.tasks: list[asyncio.Task[None]] = []
        self.progressed_at = self.started_at

    def agrees(self, key: bytes, reply: Message) -> bool:
        if isinstance(reply, Stored):
            self.contended |= reply.contended
            self.watched |= reply.watched
            if reply.acknowledged:
                return True
        if isinstance(reply, Stored | Refused) and reply.highest:
            try:
                rival = self.peers.verified(reply.highest, self.index)
            except Refusal:
                return False
            # A claim of the same number is no obstacle, and may be this session's own.
            if rival.sequence >= self.header.sequence + isinstance(rival, Claim) and rival.id != self.header.id:
                self.highest = max(self.highest, rival.sequence)
        return False

    @property
    def may_be_stored(self) -> int:
        """How many servers have the version or may yet get it."""
        refused = [r for r in self.replies.values() if isinstance(r, Refused) and r.reason != Reason.FAILED]
        return TOTAL_SHARES - len(refused)

    async def outcome(self, silence_s: float) -> bool:
        """Whether seven servers acknowledge. Gives up after `silence_s` without progress."""
        while not (self.complete or self.hopeless or self.highest):
            left_s = self.progressed_at + silence_s - self.peers.host.now()
            if left_s <= 0:
                return False
            await self.signal.until(lambda: self.complete or self.hopeless or self.highest, left_s)
        if not self.complete:
            await self.linger()
        return self.complete


class Upload:
    """A draft, sealed. `delivered` holds the (server, slot) of the parts that earlier attempts got through."""

    def __init__(self, peers: Peers, draft: Draft, read_key: bytes, delivered: set[tuple[bytes, int]]) -> None:
        self.root = b""
        self._peers = peers
        self._draft = draft
        self._key = read_key
        self._delivered = delivered
        self._base = draft.snapshot
        self._chunks = chunk_count(draft.size)
        self._holes: list[Span] = []
        self._hashes = b""
        self._tiling: dict[Node, bytes] = {}
        self._coded: list[tuple[int, bytes]] = []
        self._parts: list[tuple[int, int, int]] = []

    async def seal(self) -> None:
        draft = self._draft
        if draft.slots and not any(draft.slots):
            del draft.slots[:]
        if draft.slots or len(draft.whole) + len(draft.patches) > MAX_RUN_CHUNKS:
            await draft.spill()
            await draft.spool.finish()
            draft.spool.previous = draft.slots
            self._parts = list(runs_of(draft.slots, MAX_RUN_CHUNKS))
        spans = [(first, count) for first, _, count in self._parts] or draft.spans()
        old_chunks = self._base.header.chunks if self._base else 0
        cut_chunks = min(old_chunks, self._chunks) - draft.kept_chunks
        self._holes = tree.subtract([(draft.kept_chunks, cut_chunks)], spans) if cut_chunks > 0 else []
        change = Change(old_chunks, self._chunks, spans, self._holes)
        needed = change.kept if self._parts else change.kept + change.replaced
        known = await self._base_hashes(needed, spans)
        self._hashes = b"".join([known[node] for node in needed])
        written: dict[Node, bytes] = {}
        for first, slot, count in self._parts:
            written |= tree.cover_hashes(first, draft.spool.leaves(slot, count))
        for first, count in () if self._parts else spans:
            plaintext = b"".join([draft.whole[at] for at in range(first, first + count)])
            code = partial(self._code, first, plaintext, self._peers.host.random.randbytes(count * SALT_BYTES))
            coded = await compute(self._peers.host, count, code)
            self._coded.append((first, coded))
            leaves = chunks.coded_leaves(coded)
            written |= {(0, first + at): leaves[at * HASH_BYTES : (at + 1) * HASH_BYTES] for at in range(count)}
        self._tiling = change.new_tiling({node: known[node] for node in change.kept}, written)
        self.root = tree.fold(self._tiling, self._chunks)

    async def send(self, delivery: Delivery, progress: Progress | None, *, more: bool) -> bool:
        """Send the version to all its holders. Returns as soon as seven have acknowledged it, or cannot."""
        header, holders = delivery.header, delivery.holders
        base = self._base.header.id if self._base else None
        if self._parts:
            report = self._reporter(progress)
            for share, key in enumerate(holders.servers):
                delivery.expect(key)
                commit = Commit(holders.stamp, header.raw, base, share, self._holes)
                delivery.tasks.append(asyncio.create_task(self._send_parts(delivery, key, commit, report)))
            return await delivery.outcome(3 * self._peers.timeout_s)
        for share, key in enumerate(holders.servers):
            runs = [(first, chunks.records(coded, share)) for first, coded in self._coded]
            delivery.send(key, Write(holders.stamp, header.raw, base, share, runs, self._holes, self._hashes, more))
        sent_bytes = sum(len(coded) for _, coded in self._coded) * TOTAL_SHARES // NEEDED_SHARES
        return await delivery.outcome(LATE_S + sent_bytes / SLOWEST_UPLINK_BYTES_S)

    def successor(self, delivery: Delivery) -> Snapshot:
        """The saved version. It takes over whatever the base had cached that still holds."""
        # Those that acknowledged first are near, idle, and known to have it. Those used last time have it ready.
        sources = [(key, standing.slot) for key, standing in delivery.counted.items()]
        used = self._base.fetcher.sources[:NEEDED_SHARES] if self._base else []
        sources[:_QUICK_SOURCES] = sorted(sources[:_QUICK_SOURCES], key=lambda source: source not in used)
        snapshot = Snapshot(Fetcher(self._peers, delivery.header, sources, ranked=True), self._key)
        snapshot.fetcher.presumed = True
        base = self._base
        if base and not self._parts and self._draft.kept_chunks == base.header.chunks:
            snapshot.changes = self._tiling
            snapshot.cache, base.cache = base.cache, {}
            snapshot.fetcher.nodes, base.fetcher.nodes = base.fetcher.nodes, {}
        snapshot.fetcher.remember(self._tiling)
        snapshot.cache |= self._draft.whole
        snapshot.trim_cache()
        return snapshot

    def _code(self, first: int, plaintext: bytes, salts: bytes) -> bytes:
        return chunks.encode(chunks.seal(self._key, first, plaintext, salts))

    async def _base_hashes(self, nodes: list[Node], spans: list[Span]) -> dict[Node, bytes]:
        """Fetch what the edit needs of its base, chunks and hashes, in one round trip."""
        draft, base = self._draft, self._base
        edges_are_fetched = all(first in draft.patches and first + count - 1 in draft.patches for first, count in spans)
        if base and draft.patches and not edges_are_fetched:
            await together((job() for job in (draft.resolve, partial(base.fetcher.hashes, nodes))), 2)
        await draft.resolve()
        return await base.fetcher.hashes(nodes) if base else {}

    def _reporter(self, progress: Progress | None) -> Callable[[int, int], None]:
        """Progress is that of the seventh fastest server."""
        total = sum(count for _, _, count in self._parts) * CHUNK_BYTES
        done = [0] * TOTAL_SHARES

        def report(share: int, count: int) -> None:
            done[share] += count * CHUNK_BYTES
            if progress and sorted(done)[-WRITE_QUORUM] == done[share]:
                progress(done[share], total)

        return report

    async def _send_parts(
        self, delivery: Delivery, key: bytes, commit: Commit, report: Callable[[int, int], None]
    ) -> None:
        now = self._peers.host.now
        in_flight: deque[tuple[int, asyncio.Task[Message | None]]] = deque()
        parts = deque(self._parts)
        window = 1
        reply: Message | None = Done()
        try:
            while isinstance(reply, Done) and (parts or in_flight):
                while parts and sum(max(count, _LEAST_PART_CHUNKS) for count, _ in in_flight) < window * MAX_RUN_CHUNKS:
                    part = parts.popleft()
                    in_flight.append((part[2], asyncio.create_task(self._send_part(key, commit, *part))))
                asked_at = now()
                reply = await in_flight[0][1]
                # Parts beyond what the link needs would only delay this device's other requests.
                window = min(window + 1, _PARTS_IN_FLIGHT) if now() - asked_at < _PART_WAIT_S else 1
                count, _ = in_flight.popleft()
                if isinstance(reply, Done):
                    delivery.progressed_at = now()
                    report(commit.share, count)
        except BaseException:
            delivery.receive(key, None)
            raise
        finally:
            abandon(task for _, task in in_flight)
        if isinstance(reply, Done):
            self._peers.link(key).send(commit, partial(delivery.receive, key))
        else:
            delivery.receive(key, reply if isinstance(reply, Refused) else None)

    async def _send_part(self, key: bytes, commit: Commit, first: int, slot: int, count: int) -> Message | None:
        link, spool = self._peers.link(key), self._draft.spool
        proof = b"".join([self._tiling[node] for node in tree.around([(first, count)], self._chunks)])
        timeout_s = 6 * self._peers.timeout_s
        if (key, slot) in self._delivered:
            reply = await link.ask(Part(commit.header, commit.share, first, b"", proof), timeout_s)
            if not isinstance(reply, Refused) or reply.reason == Reason.STALE:
                return reply
        records = await spool.records(slot, count, commit.share)
        reply = await link.ask(Part(commit.header, commit.share, first, records, proof), timeout_s)
        if isinstance(reply, Done):
            self._delivered.add((key, slot))
        return reply
