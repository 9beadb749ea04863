"""Fetching what the other holders know of a group's files, where it differs. Only headers move; shares follow later."""

import asyncio
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec

from tenfold.base.waiting import together
from tenfold.format.refusal import Refusal
from tenfold.peers.polls import Answers
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership import adoption, eras, quorum
from tenfold.protocol.membership.placement import bucket_of
from tenfold.protocol.wire.group_messages import MAX_RANGES, Files, ListFiles, SumRanges, Sums
from tenfold.server.membership import doubts
from tenfold.server.membership.listing import encode_digest, sum_ranges
from tenfold.server.membership.local import Setback
from tenfold.server.membership.seat import Seat

TIMEOUT_S = 15.0
SILENT_SOURCE_S = 2.0
"""How long a source that has stopped answering holds up a join that can do without it."""
WORKERS = 8
MAX_PAGES = 8
_LAST_INDEX = b"\xff" * 32


class _Window(NamedTuple):
    """The indexes in these buckets that are above `after` and not above `until`."""

    buckets: list[int]
    after: bytes = b""
    until: bytes = _LAST_INDEX


class _Listing(NamedTuple):
    states: dict[bytes, FileState]
    whole: bool
    """It did not run out of pages before the end of its window."""


class Adoption:
    def __init__(self, seat: Seat, told: Answers, *, afresh: bool) -> None:
        """`afresh` says that a new era has begun, so that the few sources of a bereft group will do."""
        self._afresh = afresh
        self._seat = seat
        self._local = seat.local
        self._view = seat.view
        self._told = dict(told)

    async def run(self) -> None:
        self._drop([])
        group = self._seat.group
        if not await self._differing(group.lo, group.hi, parts=1):
            return
        spans = await self._differing(group.lo, group.hi)

        async def adopt(span: tuple[int, int]) -> None:
            lo, hi = span
            await self._adopt({span: spans[span]} if hi - lo == 1 else await self._differing(lo, hi))

        await together(map(adopt, spans), min(WORKERS, len(spans)))

    @property
    def _sources(self) -> Answers:
        return quorum.holders_among(self._view, self._told)

    def _suffice(self, told: Answers) -> bool:
        barred = self._local.book.roster.barred
        return quorum.may_adopt_from(self._view, told, barred) or (
            self._afresh and eras.is_bereft(self._view, told, barred)
        )

    def _drop(self, keys: Sequence[bytes]) -> None:
        for key in keys:
            self._told.pop(key, None)
        if not self._suffice(self._told):
            raise Setback("too few holders answered")

    async def _differing(self, lo: int, hi: int, parts: int = MAX_RANGES) -> dict[tuple[int, int], dict[bytes, bytes]]:
        """The parts of a range in which some source differs from this server, with each source's digest."""
        request = SumRanges(list(range(lo, hi + 1, max(1, (hi - lo) // parts))))
        own = (await sum_ranges(self._local, request)).sums
        sources = self._sources
        sums: dict[bytes, list[bytes]] = {}
        for timeout_s in SILENT_SOURCE_S, TIMEOUT_S:
            missing = [key for key in sources if key not in sums]
            for key, reply in (await self._local.ask_all(missing, request, Sums, timeout_s)).items():
                if reply.boot == sources[key].boot and len(reply.sums) == len(own):
                    sums[key] = reply.sums
            if self._suffice({key: sources[key] for key in sums}):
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
        window = _Window([lo for lo, _ in buckets])
        while window.after != _LAST_INDEX:
            parts = await asyncio.gather(*(self._list_alike(keys, window, sums) for sums, keys in alike.items()))
            listings = {key: listing for part in parts for key, listing in part.items() if key in self._told}
            whole = {key: listing.states for key, listing in listings.items() if listing.whole}
            # Liars may list without end. If an honest source ran out of pages too, take less at a time.
            middles = sorted(list(states)[len(states) // 2 - 1] for states, ended in listings.values() if not ended)
            enough = self._suffice({key: self._told[key] for key in whole})
            if len(middles) > LIARS or (middles and not enough):
                window = window._replace(until=middles[: LIARS + 1][-1])
                continue
            self._drop([key for keys in alike.values() for key in keys if key not in whole])
            await self._take(whole)
            window = _Window(window.buckets, window.until)

    async def _take(self, listings: dict[bytes, dict[bytes, FileState]]) -> None:
        sources = self._sources
        store, unknown = self._local.store, FileState()
        for index in sorted({index for listing in listings.values() for index in listing}):
            told = [listings[key].get(index, unknown) for key in sources]
            before = await store.load(index)
            after = adoption.adopt(before, index, told)
            if after is not before:
                for header in adoption.unsettled(before, after, told):
                    doubts.open_case(self._seat, header)
                self._local.update(index, before, after)

    async def _list_alike(self, keys: list[bytes], window: _Window, sums: tuple[bytes, ...]) -> dict[bytes, _Listing]:
        """Sources with equal digests know the same, so a listing that adds up to those digests can speak for them all.

        Anyone can make a false one add up. So it must be this server's own, or one that four sources agree on.
        """
        speakers = 1 if keys[0] == self._local.key else LIARS + 1
        listings = await self._list_each(keys[:speakers], window)
        if len(keys) > speakers == len(listings):
            first, *others = (
                {index: state.fingerprint() for index, state in listing.states.items()} for listing in listings.values()
            )
            totals = dict.fromkeys(window.buckets, 0)
            for index, fingerprint in first.items():
                totals[bucket_of(index)] += fingerprint
            if tuple(map(encode_digest, totals.values())) == sums and all(other == first for other in others):
                return dict.fromkeys(keys, listings[keys[0]]) | listings
        return listings | await self._list_each(keys[speakers:], window)

    async def _list_each(self, keys: list[bytes], window: _Window) -> dict[bytes, _Listing]:
        listings = await asyncio.gather(*(self._list(key, window) for key in keys))
        return {key: listing for key, listing in zip(keys, listings, strict=True) if listing}

    async def _list(self, key: bytes, window: _Window) -> _Listing | None:
        states: dict[bytes, FileState] = {}
        after = window.after
        for _ in range(MAX_PAGES):
            page = await self._local.ask(key, ListFiles(window.buckets, after), Files, TIMEOUT_S)
            if not page or key not in self._told or page.boot != self._told[key].boot:
                return None
            for index, raw in page.states:
                if index <= after or bucket_of(index) not in window.buckets:
                    return None
                if index > window.until:
                    return _Listing(states, whole=True)
                try:
                    states[index] = FileState.decode(raw)
                except (Refusal, msgspec.DecodeError, RecursionError):
                    return None
                after = index
            if not page.more:
                return _Listing(states, whole=True)
        return _Listing(states, whole=False) if len(states) > 1 else None
