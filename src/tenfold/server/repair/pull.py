"""Getting one share of one file from other servers' shares: a version's first copy, or the chunks that one lacks."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import Protocol

from tenfold.base.waiting import together
from tenfold.format import tree, validate
from tenfold.format.chunks import HASH_BYTES, SEGMENT_CHUNKS
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node, Span
from tenfold.peers.diff import Side, common, difference, unsaved_chunks
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError, RottenError
from tenfold.protocol.file import accept
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks
from tenfold.protocol.file.danger import WAITED_FOR
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS
from tenfold.server.limits.budget import Transfers
from tenfold.server.repair.patch import Fit, Patch
from tenfold.server.repair.supply import Fetched, Intake
from tenfold.server.serving.shares import Shares, Step
from tenfold.store.store import DamagedError, Run

WINDOW_CHUNKS = 8192
"""How many chunks are fetched before they are put into the copy."""
_PORTIONS_AT_ONCE = 6
_PRESSING_PORTIONS_AT_ONCE = 48
"""Scattered edits leave hundreds of short spans. Six at a time, a far holder gets fewer than a busy writer makes."""
_PIN_AFTER_S = 1.0
"""A superseded version stays readable for a few seconds anyway."""
_MAX_SOURCES = 16
_MAX_ROUNDS = 64
"""Of putting records into the copies of a busy file. A write during a round makes another that lacks them."""


class Turn(Protocol):
    """What a pull asks of the job that it works for."""

    def start(self, chunks: int) -> None:
        """This many chunks are about to be fetched. Raises if other files must go first."""

    def rank(self) -> int: ...

    async def pass_on(self, fetched: Fetched) -> None: ...


def window_of(spans: Iterable[Span]) -> list[Span]:
    """The start of some spans."""
    window, room = [], WINDOW_CHUNKS
    for first, count in spans:
        window.append((first, min(count, room)))
        if not (room := room - window[-1][1]):
            break
    return window


def _aligned(spans: Sequence[Span], portion_chunks: Callable[[], int]) -> Iterator[Span]:
    """In portions that start at multiples of their size, so that their proofs are short."""
    for first, count in spans:
        stop = first + count
        while first < stop:
            size = portion_chunks()
            count = min(stop - first, size - first % size)
            yield first, count
            first += count


class _Overtaken(Exception):
    """A write has brought the version whose first copy was being fetched, or a newer one."""


class Pull:
    """`patch` may still have what an earlier attempt fetched."""

    def __init__(
        self, shares: Shares, transfers: Transfers, patch: Patch, index: bytes, share: int, turn: Turn
    ) -> None:
        self._shares = shares
        self._store = shares.store
        self._transfers = transfers
        self._patch = patch
        self._index = index
        self._share = share
        self._turn = turn
        self._started_at = shares.peers.host.now()
        self._fetched_chunks = 0
        self._begun: Header | None = None
        self._unknown: set[tuple[object, ...]] = set()
        """Requests for hashes that no server could answer. The comparison with each older copy would repeat them."""

    async def begin(self, fetcher: Fetcher, saved: Fetcher | None, at_once: int) -> None:
        """Keep a copy of a version. If it takes more chunks than `at_once`, it may lack what the `saved` one has.

        No write can get its base meanwhile, and at a low rank this takes minutes. So it ends once it is needless.
        """
        self._begun = fetcher.header
        try:
            await self._begin(fetcher, saved, at_once)
        except _Overtaken:
            self._shares.check_header(await self._store.load(self._index), fetcher.header)
        self._patch.close()

    def _rank(self) -> int:
        """A fetch asks for it about once a second, also while it waits for its turn."""
        header, state = self._begun, self._store.at_hand(self._index)
        if header and state and (state.find(header.id, self._share) or accept.is_stale(state, header)):
            raise _Overtaken
        return self._turn.rank()

    async def _begin(self, fetcher: Fetcher, saved: Fetcher | None, at_once: int) -> None:
        header = fetcher.header
        everything = first_chunks(header.chunks)
        if header.chunks <= at_once or await self._sources(header):
            wanted = await self._plan(fetcher, everything)
            if tree.total(wanted) <= at_once:
                await self._fetch(fetcher, wanted)
        fit = await self._fit(header, everything)
        if missing := everything - fit.filled:
            needed = left = missing & ChunkSet.of(await unsaved_chunks(self._thrifty(fetcher), saved))
            while window := ChunkSet.of(window_of(left)):
                if await self._fetch(fetcher, await self._plan(fetcher, window)):
                    break
                left -= window
            fit = await self._fit(header, everything)
            if needed - fit.filled:
                raise FetchError("some of the chunks that this version changed have fewer than three shares in reach")
        copy = Copy(header, self._share, self._fetched_chunks, everything - fit.filled)

        def keep(state: FileState) -> Step:
            if state.find(header.id, self._share):
                return state
            self._shares.check_header(state, header)
            return accept.with_copy(state, copy), fit.delta

        await self._shares.learn(self._index, keep)

    async def merge(self, fetcher: Fetcher) -> None:
        """Fill a copy from this server's other copies. Only hashes are fetched, to tell where they are the same."""
        sources = await self._sources(fetcher.header)
        if len(sources) > 1 and sources[0].header.id == fetcher.header.id:
            await self._compare(fetcher, sources[1:], sources[0].missing)
            await self.commit()

    async def fill(self, fetcher: Fetcher, others: Sequence[Fetcher], window: Sequence[Span]) -> None:
        """Fetch what a copy lacks in a window. Servers that have only `others` of the versions may have it too."""
        copy = (await self._store.load(self._index)).copy(fetcher.header.id, self._share)
        if not (copy and (wanted := copy.missing & ChunkSet.of(window))):
            return
        try:
            lost = await self._fetch(fetcher, await self._plan(fetcher, wanted))
            if lost and others:
                _, *same = await common([*map(self._side, (fetcher, *others))], lost)
                self._patch.learn(fetcher.header, fetcher.nodes)
                holes = (await self._fit(fetcher.header, ChunkSet.of(lost))).filled
                lost = tree.subtract(lost, list(holes))
                differing = [(other, tree.subtract(lost, spans)) for other, spans in zip(others, same, strict=True)]
                lost = await self._fetch(fetcher, lost, differing)
            for span in lost:
                await self._salvage(fetcher, span)
        except Exception:
            await self.commit()
            raise
        await self.commit()

    async def _salvage(self, fetcher: Fetcher, span: Span) -> None:
        """This disk may have sound records after all: only their hashes had rotted, or it failed to read for a time."""
        header = fetcher.header
        for first, count in _aligned([span], lambda: SEGMENT_CHUNKS):
            with suppress(DamagedError, KeyError, FetchError):
                records = await self._store.read(self._index, header.id, self._share, first, count)
                if records == bytes(len(records)):
                    continue
                leaves = validate.leaves_of(records, self._share)
                proved = await self._side(fetcher).hashes([(0, first + at) for at in range(count)])
                self._patch.learn(header, fetcher.nodes)
                sound = (at for at in range(count) if leaves.startswith(proved[0, first + at], at * HASH_BYTES))
                for at, length in tree.merge((at, 1) for at in sound):
                    run = Run(first, records, leaves).part(first + at, length)
                    await self._patch.add(run, in_memory=False)

    async def commit(self) -> None:
        """Put what is at hand into every copy that lacks it, including those that writes have made meanwhile."""
        done: set[bytes] = set()
        for _ in range(_MAX_ROUNDS):
            copies = accept.to_fill(await self._store.load(self._index), self._share)
            for copy in [copy for copy in copies if copy.header.id not in done]:
                done.add(copy.header.id)
                fit = await self._fit(copy.header, copy.missing)
                if fit.filled and fit.delta.base == copy.header.id:
                    before, _ = await self._shares.change(self._index, partial(self._filled, fit))
                    if fit.is_overtaken(before):  # A merge and a fill of one copy can run at the same time.
                        done.remove(copy.header.id)
        self._patch.close()

    def _filled(self, fit: Fit, state: FileState) -> Step:
        if not state.find(fit.delta.version, self._share) or fit.is_overtaken(state):
            return state
        return accept.with_records(state, fit.delta.version, self._share, fit.filled), fit.delta

    async def _sources(self, header: Header) -> list[Copy]:
        """This version's copy if there is one, and then those that may have chunks that it lacks, newest first."""
        state = await self._store.load(self._index)
        own = state.copy(header.id, self._share)
        wanted = own.missing if own else first_chunks(header.chunks)
        copies = (copy for copy in reversed(state.copies) if copy.share == self._share)
        others = [copy for copy in copies if copy.present() & wanted]
        return [*filter(None, [own]), *others[: _MAX_SOURCES // 2], *others[_MAX_SOURCES // 2 :][-_MAX_SOURCES // 2 :]]

    async def _fit(self, header: Header, wanted: ChunkSet) -> Fit:
        return await self._patch.fit(header, self._share, await self._sources(header), wanted)

    async def _plan(self, fetcher: Fetcher, wanted: ChunkSet) -> list[Span]:
        """Those of these chunks that have to be fetched: not holes, nor in another copy, nor fetched already."""
        header = fetcher.header
        others = [copy for copy in await self._sources(header) if copy.header.id != header.id]
        await self._compare(fetcher, others, wanted)
        return list(wanted - (await self._fit(header, wanted)).filled)

    async def _compare(self, fetcher: Fetcher, others: Sequence[Copy], wanted: ChunkSet) -> None:
        """Learn the version's hashes, as far down as it takes to tell them from those of other copies, and holes."""
        unseen = wanted
        for copy in others:
            await self._open(fetcher, self._held_side(copy), wanted - copy.missing)
            unseen &= copy.missing
        if SEGMENT_CHUNKS < unseen.total() <= WINDOW_CHUNKS:
            await self._open(fetcher, None, unseen)

    async def _open(self, fetcher: Fetcher, old: Side | None, within: ChunkSet) -> None:
        if len(fetcher.nodes) > WINDOW_CHUNKS:
            fetcher.nodes = {}  # Or its cache could overflow halfway.
        await difference(self._side(fetcher), old, within)
        self._patch.learn(fetcher.header, fetcher.nodes)

    def _held_side(self, copy: Copy) -> Side:
        """A copy's tree, in which what it lacks looks like holes."""

        async def hashes(nodes: Sequence[Node]) -> dict[Node, bytes]:
            held = [node for node in nodes if present.touches(*tree.span_of(node))]
            return dict.fromkeys(nodes, EMPTY) | await self._shares.side(copy).hashes(held)

        present = copy.present()
        return Side(copy.header, hashes)

    def _side(self, fetcher: Fetcher) -> Side:
        async def hashes(nodes: Sequence[Node]) -> dict[Node, bytes]:
            if (asked := (fetcher.header.id, *nodes)) in self._unknown:
                raise RottenError
            self._hold(fetcher)
            self._transfers.charge(len(nodes) * len(EMPTY))
            try:
                return await fetcher.hashes(nodes)
            except RottenError:
                self._unknown.add(asked)
                raise

        return Side(self._thrifty(fetcher).header, hashes)

    def _thrifty(self, fetcher: Fetcher) -> Fetcher:
        fetcher.thrifty = True
        return fetcher

    def _hold(self, fetcher: Fetcher) -> None:
        if self._shares.peers.host.now() - self._started_at > _PIN_AFTER_S:
            fetcher.keep_pinned()

    async def _fetch(
        self, fetcher: Fetcher, wanted: Sequence[Span], others: Sequence[tuple[Fetcher, list[Span]]] = ()
    ) -> list[Span]:
        """Add chunks to the patch. Returns those that could not be had."""
        if not wanted:
            return []
        self._turn.start(tree.total(wanted))
        intake = Intake(fetcher, others, self._share, self._transfers, self._rank)
        small = self._patch.is_empty and tree.total(wanted) <= MAX_SUPPLY_CHUNKS
        lost: list[Span] = []

        async def take(span: Span) -> None:
            self._hold(fetcher)
            if fetched := await intake.records(*span):
                self._patch.learn(fetched.header, fetched.proved)
                await self._patch.add(fetched.run, in_memory=small)
                self._fetched_chunks += span[1]
                await self._turn.pass_on(fetched)
            elif len(pieces := intake.pieces(span)) > 1:
                for piece in pieces:
                    await take(piece)
            else:
                lost.append(span)

        at_once = _PORTIONS_AT_ONCE
        if self._rank() == WAITED_FOR:  # The flow's window still bounds the bytes.
            at_once = max(at_once, min(len(wanted), _PRESSING_PORTIONS_AT_ONCE))
        try:
            await together(map(take, _aligned(wanted, intake.portion_chunks)), at_once)
        except BaseException:
            if small:  # Its parts are in memory, where those of many waiting jobs would add up.
                self._patch.close()
            raise
        await self._patch.sync()
        return tree.merge(lost)
