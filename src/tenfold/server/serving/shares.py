"""The one way in and the one way out for shares. Writes, repair and scrubbing all pass through here."""

import asyncio
import contextlib
from collections import OrderedDict, deque
from collections.abc import Callable, Sequence
from functools import cached_property, partial

from tenfold.errors import TenfoldError
from tenfold.format import tree, validate
from tenfold.format.deed import verify_deed
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.peers.fetch import compute
from tenfold.peers.peers import Peers
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.server.serving.eager import Eager
from tenfold.server.serving.pins import PIN_S, Pins
from tenfold.store.errors import DamagedError
from tenfold.store.store import Delta, Extent, Run, Store

_GRACE_S = 6.0


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


class Shares:
    def __init__(self, peers: Peers, store: Store) -> None:
        self.peers = peers
        self.store = store
        self.on_behind: Callable[[bytes, bool], None] = lambda index, waiting: None
        """Called when a request shows that a file has a version that this server lacks, and whether it waits for it."""
        self.on_damage: Callable[[Header, int, Span], None] = lambda header, share, span: None
        """Called when stored chunks fail validation."""
        self.on_other_share: Callable[[bytes, int], None] = lambda index, share: None
        """Called before a file's first copy is stored, and before one whose share number differs from the last."""
        self._waiters: dict[bytes, dict[asyncio.Future[None], None]] = {}
        self._superseded: OrderedDict[bytes, tuple[Header, float]] = OrderedDict()
        """A plain dict would find its oldest entry only by stepping over all those deleted before it."""
        self._fetched: deque[bytes] = deque(maxlen=16)
        self._preparing = False
        self.eager = Eager()
        self._pins = Pins()

    @cached_property
    def _loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    # ---- In ----

    def header(self, raw: bytes) -> Header:
        """A header with its signature checked."""
        return Header.expect(self.peers.verified(raw))

    def check_header(self, state: FileState, header: Header) -> None:
        """Whether a share of this version could be kept. A deed that the file already has is not checked again."""
        if not any(copy.header.id == header.id for copy in state.copies):
            accept.check_newer(state, header)
        if not (state.head and state.head.deed == header.deed):
            verify_deed(header.deed, header.index, self.peers.groups.roster.cooperative)

    def keep(
        self,
        state: FileState,
        header: Header,
        share: int,
        base: bytes | None,
        runs: Sequence[Run] = (),
        extents: Sequence[Extent] = (),
        holes: Sequence[Span] = (),
        added_chunks: int = 0,
    ) -> FileState:
        """Store a validated share, or with its own id as `base`, refill it. `state` is the one just loaded."""
        kept = accept.with_copy(state, Copy(header, share, added_chunks))
        if not state.copies or state.copies[-1].share != share:
            self.on_other_share(header.index, share)
        delta = Delta(header.id, share, header.chunks, base, tuple(runs), tuple(extents), tuple(holes))
        self.update(header.index, state, kept, delta)
        return kept

    def update(self, index: bytes, old: FileState, new: FileState, delta: Delta | None = None) -> None:
        """Replace the state just loaded. Nothing may be said of the new one before `store.durable`."""
        if new is old and not delta:
            return
        self.store.save(index, new, delta)
        now = self.peers.host.now()
        superseded = self._superseded
        for copy in old.copies:
            if copy not in new.copies:
                superseded[copy.header.id] = copy.header, now
        while superseded and (oldest := next(iter(superseded.values())))[1] < now - _GRACE_S:
            del superseded[oldest[0].id]
        for waiter in self._waiters.pop(index, ()):
            _wake(waiter)

    async def changed(self, index: bytes, timeout_s: float) -> None:
        """Wait until the file's state changes, or the time runs out."""
        loop = self._loop
        waiter: asyncio.Future[None] = loop.create_future()
        waiters = self._waiters.setdefault(index, {})
        waiters[waiter] = None
        timer = loop.call_later(timeout_s, _wake, waiter)
        try:
            await waiter
        finally:
            timer.cancel()
            if self._waiters.get(index) is waiters:
                del waiters[waiter]
                if not waiters:
                    del self._waiters[index]

    # ---- Out ----

    async def readable(self, index: bytes, version: bytes, share: int) -> Header:
        """The header of a copy that can be read: one that is held, pinned or only just superseded."""
        header = (await self.store.load(index)).find(version, share)
        if not header and self.store.has(index, version, share):
            remembered = self._superseded.get(version)
            header = remembered[0] if remembered else self._pins.header(version)
        if not header:
            raise Refusal(Reason.NOT_HELD, "this server does not hold that share of that version")
        return header

    def pin(self, header: Header, reader: bytes, state: FileState) -> None:
        now, superseded = self.peers.host.now(), self._superseded.get(header.id)
        held = any(copy.header.id == header.id for copy in state.copies)
        outlived = not held and not (superseded and now - superseded[1] < _GRACE_S)
        if self._pins.take(header, reader, now, outlived=outlived):
            self.store.pin(header.index, header.id, PIN_S)

    async def records(self, header: Header, share: int, first: int, count: int) -> tuple[bytes, bytes]:
        """Records and their proof, validated again because disks rot."""
        validate.check_spans([(first, count)], header.chunks)
        self._fetched.append(header.id)
        try:
            around = tree.around([(first, count)], header.chunks)
            records, hashes = await self.store.read_with_nodes(header.index, header.id, share, first, count, around)
            proof = b"".join(hashes)
            check = partial(validate.check_records, header, share, first, records, proof)
            await compute(self.peers.host, count, check)
        except KeyError:
            raise Refusal(Reason.NOT_HELD, "that version has just been dropped") from None
        except (Refusal, DamagedError):
            self.on_damage(header, share, (first, count))
            raise Refusal(Reason.DAMAGED, "this server's copy of those chunks is damaged") from None
        return records, proof

    def prepare(self, header: Header, share: int) -> None:
        """A writer that fetched from this version's parent will fetch from it too, so build its tree meanwhile."""

        if header.parent in self._fetched and not self._preparing:
            self._preparing = True
            self._loop.call_soon(lambda: self.eager.start(self._build_tree(header, share), at_once=True))

    async def _build_tree(self, header: Header, share: int) -> None:
        try:
            with contextlib.suppress(KeyError, TenfoldError):
                await self.store.nodes(header.index, header.id, share, [])
        finally:
            self._preparing = False

    async def hashes(self, header: Header, share: int, nodes: Sequence[Node]) -> list[bytes]:
        if any(level > tree.height(header.chunks) or index << level >= header.chunks for level, index in nodes):
            raise Refusal(Reason.MALFORMED, "a node lies outside the file")
        try:
            return await self.store.nodes(header.index, header.id, share, list(nodes))
        except KeyError:
            raise Refusal(Reason.NOT_HELD, "that version has just been dropped") from None
