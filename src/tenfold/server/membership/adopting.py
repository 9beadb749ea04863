"""Fetching what the other holders know of a group's files, where it differs. Only headers move; shares follow later."""

import asyncio
from bisect import bisect_right
from collections.abc import Sequence
from itertools import pairwise

import msgspec

from tenfold.client.polls import Answers
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol import adoption, quorum
from tenfold.protocol.adoption import Source
from tenfold.protocol.group_messages import MAX_FILES, MAX_RANGES, Files, ListFiles, SumRanges, Sums
from tenfold.protocol.state import FileState
from tenfold.server.membership import doubts
from tenfold.server.membership.local import Local, Setback
from tenfold.server.membership.seat import Seat
from tenfold.store.store import Store

TIMEOUT_S = 15.0
LATE_S = 2.0
"""How long a source that has stopped answering holds up a join that can do without it."""
WORKERS = 8
MAX_PAGE_BYTES = 1 << 20
MAX_PAGES = 64

Listing = dict[bytes, FileState]


def _encode(total: int) -> bytes:
    return (total % (1 << 128)).to_bytes(16).lstrip(b"\0")


def range_digests(store: Store, edges: Sequence[int]) -> list[int]:
    """Wide ranges have stored totals. Narrow ones are quicker to add up together, since most may be empty."""
    if edges[-1] - edges[0] >= MAX_RANGES**2:
        return [store.totals(lo, hi).digest for lo, hi in pairwise(edges)]
    sums = [0] * (len(edges) - 1)
    for bucket, digest in store.digests(edges[0], edges[-1]).items():
        sums[bisect_right(edges, bucket) - 1] += digest
    return sums


async def sum_ranges(local: Local, request: SumRanges) -> Sums:
    if any(lo >= hi for lo, hi in pairwise(request.edges)):
        raise Refusal(Reason.MALFORMED, "the edges must rise")
    sums = range_digests(local.store, request.edges)
    return Sums(local.boot, [_encode(total) if total else b"" for total in sums])


async def list_files(local: Local, request: ListFiles) -> Files:
    states: list[tuple[bytes, bytes]] = []
    size = 0
    for bucket in sorted(set(request.buckets)):
        if bucket < int.from_bytes(request.after[:2]):
            continue
        for index, state in await local.store.scan(bucket, bucket + 1, request.after, MAX_FILES + 1 - len(states)):
            if len(states) == MAX_FILES or size > MAX_PAGE_BYTES:
                return Files(local.boot, states, more=True)
            states.append((index, state.encode()))
            size += len(states[-1][1])
    return Files(local.boot, states, more=False)


class Adoption:
    def __init__(self, seat: Seat, grounds: doubts.Grounds, told: Answers) -> None:
        self._seat = seat
        self._local = seat.local
        self._view = seat.view
        self._grounds = grounds
        self._told = dict(told)

    async def run(self) -> None:
        self._drop([])
        group = self._seat.group
        if not await self._differing(group.lo, group.hi, parts=1):
            return
        spans = await self._differing(group.lo, group.hi)
        queue = iter(spans.items())

        async def work() -> None:
            for (lo, hi), sums in queue:
                await self._adopt({(lo, hi): sums} if hi - lo == 1 else await self._differing(lo, hi))

        workers = [asyncio.create_task(work()) for _ in range(min(WORKERS, len(spans)))]
        try:
            await asyncio.gather(*workers)
        finally:
            for worker in workers:
                worker.cancel()

    @property
    def _sources(self) -> Answers:
        return quorum.holders_among(self._view, self._told)

    def _drop(self, keys: Sequence[bytes]) -> None:
        for key in keys:
            self._told.pop(key, None)
        if not quorum.may_adopt_from(self._view, self._told):
            raise Setback("too few holders answered")

    async def _differing(self, lo: int, hi: int, parts: int = MAX_RANGES) -> dict[tuple[int, int], dict[bytes, bytes]]:
        """The parts of a range in which some source differs from this server, with each source's digest."""
        request = SumRanges(list(range(lo, hi + 1, max(1, (hi - lo) // parts))))
        own = (await sum_ranges(self._local, request)).sums
        sources = self._sources
        sums: dict[bytes, list[bytes]] = {}
        for timeout_s in LATE_S, TIMEOUT_S:
            missing = [key for key in sources if key not in sums]
            for key, reply in (await self._local.ask_all(missing, request, Sums, timeout_s)).items():
                if reply.boot == sources[key].boot and len(reply.sums) == len(own):
                    sums[key] = reply.sums
            if quorum.may_adopt_from(self._view, {key: sources[key] for key in sums}):
                break
        self._drop([key for key in sources if key not in sums])
        return {
            span: {key: theirs[at] for key, theirs in sums.items()}
            for at, span in enumerate(pairwise(request.edges))
            if any(theirs[at] != own[at] for theirs in sums.values())
        }

    async def _adopt(self, buckets: dict[tuple[int, int], dict[bytes, bytes]]) -> None:
        if not buckets:
            return
        alike: dict[tuple[bytes, ...], list[bytes]] = {}
        for key in sorted(self._sources, key=lambda key: key != self._local.key):
            alike.setdefault(tuple(sums[key] for sums in buckets.values()), []).append(key)
        wanted = [lo for lo, _ in buckets]
        listings: dict[bytes, Listing] = {}
        for part in await asyncio.gather(*(self._list_alike(keys, wanted, sums) for sums, keys in alike.items())):
            listings |= part
        self._drop([key for keys in alike.values() for key in keys if key not in listings])
        sources = self._sources
        store, unknown = self._local.store, FileState()
        for index in sorted({index for listing in listings.values() for index in listing}):
            told = [Source(listings[key].get(index, unknown), seen.witness) for key, seen in sources.items()]
            before = await store.load(index)
            after = adoption.adopt(before, index, told)
            if after is not before:
                for header in adoption.unsettled(before, after, told):
                    doubts.open_case(store, header, self._grounds)
                self._local.update(index, before, after)

    async def _list_alike(self, keys: list[bytes], buckets: list[int], sums: tuple[bytes, ...]) -> dict[bytes, Listing]:
        """Sources with equal digests know the same, so a listing that adds up to those digests speaks for them all."""
        listings: dict[bytes, Listing] = {}
        for at, key in enumerate(keys):
            listing = await self._list(key, buckets)
            if listing is None:
                continue
            totals = dict.fromkeys(buckets, 0)
            for index, state in listing.items():
                totals[int.from_bytes(index[:2])] += state.fingerprint()
            if tuple(map(_encode, totals.values())) == sums:
                return listings | dict.fromkeys(keys[at:], listing)
            listings[key] = listing
        return listings

    async def _list(self, key: bytes, buckets: list[int]) -> Listing | None:
        listing: Listing = {}
        after = b""
        for _ in range(MAX_PAGES):
            page = await self._local.ask(key, ListFiles(buckets, after), Files, TIMEOUT_S)
            if not page or key not in self._told or page.boot != self._told[key].boot:
                return None
            for index, raw in page.states:
                if index <= after or int.from_bytes(index[:2]) not in buckets:
                    return None
                try:
                    listing[index] = FileState.decode(raw)
                except (Refusal, msgspec.DecodeError):
                    return None
                after = index
            if not page.more:
                return listing
        return None
