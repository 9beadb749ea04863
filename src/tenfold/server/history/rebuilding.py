"""Getting the earlier versions of one file that this server lacks, with no key.

A holder asks for all lists and adopts what four have, or three if a saved header names it, unless that would give
way at once. If it is full, lower versions of its own then give way, so it ends with the list that it would have had if
it had missed nothing. A held version never gives way, and needs no current one to lie on, since a thief can see to it
that none can be had. `protocol/file/vouching.py` has the rules for those.

It rebuilds only the chunks in which each version differs from the next. Those are found from hashes alone, so many
versions are fetched at once, each against a next that may itself still be on its way. They are put on the shelf in
batches, newest first, so an interruption costs only one batch.
"""

import asyncio
import enum
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial
from typing import NamedTuple

from tenfold.base.waiting import together
from tenfold.format import chunks
from tenfold.format.chunks import MAX_CHUNKS, NEEDED_SHARES, RECORD_BYTES
from tenfold.format.history import NO_NAME
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header, Version
from tenfold.format.tree import EMPTY, Node
from tenfold.peers.diff import Side
from tenfold.peers.fetch import MiscodedError, decoded
from tenfold.peers.gathering import FetchError, RottenError
from tenfold.peers.kept import KeptFetcher, Offer
from tenfold.protocol.file import accept, danger, keeping
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks
from tenfold.protocol.file.handing import Custody
from tenfold.protocol.file.holding import Nights
from tenfold.protocol.file.keeping import Ending, Kept
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.file.testimony import NEVER, Testimony
from tenfold.server.history.batching import Batches
from tenfold.server.history.dating import Dating
from tenfold.server.history.keeper import Keeper
from tenfold.server.history.lending import borrowed, lenders_elsewhere
from tenfold.server.history.lists import Entry, KeptList, UnreadError, source_of
from tenfold.server.history.space import NoRoomError, Space
from tenfold.server.history.undo import Source, Tip, Undo, difference, stacked
from tenfold.server.history.vouched_lists import VouchedLists
from tenfold.server.limits.budget import Chore
from tenfold.server.membership import Membership
from tenfold.server.repair.supply import time_soon
from tenfold.server.serving.shares import Shares

BATCH_VERSIONS = 32
VERSIONS_AT_ONCE = 16
"""Of one file."""
_MAX_FETCHING = 4 * VERSIONS_AT_ONCE
_BLOBS_AT_ONCE = 4
_TURN_S = 3600.0


class Result(enum.Enum):
    DONE = enum.auto()
    """It has all that it will take."""
    EARLY = enum.auto()
    """Its share of the current version has to come first."""
    SWAPPING = enum.auto()
    """Its shelf has another share, which it first has to hand over."""
    UNHEARD = enum.auto()
    """Too few holders answered to tell."""
    THIN = enum.auto()
    """It lacks only versions that fewer than four list. Those may all lie."""
    FAILED = enum.auto()


@dataclass(slots=True)
class Shortfall:
    """What the tries at one file have found so far."""

    versions: int = 0
    until: int = 0
    """The highest number that was lacking at first. Were later ones waited for, a busy file would never be done."""
    is_demanded: bool = False
    """A member has asked for this very repair."""
    is_stalled: bool = False
    """The repair of the current version has been waited for in vain."""
    declined: dict[bytes, Custody] = field(default_factory=dict)
    """The versions that its last try chose to do without."""
    outlived: dict[bytes, int] = field(default_factory=dict)
    """With the midnight from which its last try found each outlived."""
    named: set[bytes] = field(default_factory=set)
    """Those of them that some server keeps as history."""


class _Origin(NamedTuple):
    """Where a version can be had."""

    named: Source
    """From the servers that list it."""
    pooled: Callable[[list[Source]], Awaitable[Source]]
    """From the given copies here. A held version also comes from any copies that other servers hold."""

    @property
    def header(self) -> Header:
        return self.named.side.header


class _Adoptee(NamedTuple):
    source: _Origin
    kept: Kept
    size: int


def _sequence(version: Kept) -> int:
    return version.sequence


def _size(offer: Offer) -> int:
    return sorted(listed.size for listed in offer.by_server.values())[-LIARS - 1 :][0]


def _offered(header: Header, lists: VouchedLists) -> Kept:
    offer, nights = lists.offers.get(header.id), lists.to_adopt(header.id)
    is_named = bool(offer and (offer.is_vouched or not nights.last))
    if not (offer := offer if is_named else lists.ended(header.id)):
        return Kept.of(header, *Ending(lists.asked_s, is_seen=False, nights=nights, is_named=False))
    listed = offer.by_server.values()
    least_s = keeping.adopted_age_s([max(0, one.age_s - one.earlier_s) for one in listed], has_all=lists.has_all)
    seen_s = keeping.seen_date_s([offer.asked_s - one.age_s for one in listed if one.is_seen])
    likely_s = keeping.adopted_age_s(offer.ages_s, has_all=True) if seen_s is None else offer.asked_s - seen_s
    earlier_s = max(0, min(likely_s, offer.asked_s) - least_s)
    return Kept.of(header, offer.asked_s - least_s, earlier_s, seen_s is not None, 0, nights, is_named)


def _may_come(state: FileState, header: Header, share: int) -> bool:
    """Whether the repair of current versions could still bring or complete it."""
    if state.copy(header.id, share):
        return header.version >= state.floor()
    is_ruled_out = state.final_deletion() or accept.has_lost(state, header)
    return header.version >= max(state.floor(), state.high) and not is_ruled_out


class Rebuilder:
    def __init__(self, shares: Shares, membership: Membership, keeper: Keeper, space: Space, dating: Dating) -> None:
        self._shares, self._membership, self._space, self._dating = shares, membership, space, dating
        self._holds, self._intake, self._settler = keeper.holds, keeper.intake, keeper.settler
        self._peers, self._store, self._budget = shares.peers, shares.store, membership.budget
        self._turns = asyncio.Semaphore(_MAX_FETCHING)

    async def rebuild(
        self, index: bytes, shortfall: Shortfall, givers: Collection[bytes], batches: Batches | None
    ) -> Result:
        seat = self._membership.seat(index)
        share, state = seat.share, await self._store.load(index)
        is_ready = shortfall.is_stalled or any(copy.share == share and not copy.missing for copy in state.copies)
        if share is None or not (is_ready or self._dating.is_late(index, state)):
            return Result.EARLY
        lists = VouchedLists(self._peers, index, state.floor().id, batches)
        others = *seat.holders, *self._membership.former(index)
        await lists.ask_all(givers)
        await (lists.gather(state.head, others) if state.head else lists.ask_all(others))
        await lists.gather_holds(others, self._membership.all_former(index))
        is_dated = await self._dating.date(lists)
        if is_dated and lists.has_quorum and self._store.head(index).high == state.high:
            self._dating.late.discard(index)
        if not is_ready:
            return Result.EARLY
        result = await self._rebuild(lists, share, shortfall)
        if result in (Result.DONE, Result.THIN) and not is_dated:
            result = Result.FAILED
        return result if lists.has_quorum else Result.UNHEARD

    async def _rebuild(self, lists: VouchedLists, share: int, shortfall: Shortfall) -> Result:
        index = lists.index
        shortfall.declined.clear()
        if index in self._holds.unread:
            await self._read_again(lists)
        needless = await self._intake.decide(lists)
        await self._dating.widen(lists)
        await self._release_outlived(lists, shortfall)
        result, tried = Result.DONE, set[bytes]()
        own = await KeptList.read(self._shares, index)
        if (anchor := own.anchor()) and anchor.missing:
            result = await self._take(lists, [], share, shortfall)
        # Putting held versions away can show that more are lost.
        while (result is Result.DONE or not tried) and (offers := await self._lacking(lists, own, share, tried)):
            tried.update(offer.id for offer in offers)
            headers = await self._staying(lists, await lists.headers(offers), shortfall)
            found = await self._take_all(lists, headers, share, shortfall)
            result = result if found is Result.DONE else found
        if result is Result.DONE:
            self._holds.free(needless)
        if result in (Result.DONE, Result.FAILED) and (headers := await self._thin(lists, share, tried)):
            lacked = shortfall.versions * (result is Result.FAILED)
            found = await self._take_all(lists, await self._staying(lists, headers, shortfall), share, shortfall)
            shortfall.versions += lacked
            result = Result.THIN if result is Result.DONE and found is not Result.DONE else result
        if lists.arrivals_s:
            self._adopt_arrivals(lists, await KeptList.read(self._shares, index))
        return result

    async def _release_outlived(self, lists: VouchedLists, shortfall: Shortfall) -> None:
        """Rule 5 of `vouching.py`."""
        state, own = await self._store.load(lists.index), await KeptList.read(self._shares, lists.index)
        held = self._holds.unshelved(lists.index)
        whole = {copy.header.version for copy in (*state.copies, *(copy for copy, _ in held)) if not copy.missing}
        whole |= {Version(entry.kept.sequence, entry.kept.id) for entry in own.whole()}
        versions = *(Kept.of(copy.header, *ending) for copy, ending in held), *(entry.kept for entry in own.entries)
        nights = ((Version(one.sequence, one.id), one.nights.last) for one in versions if one.nights.last)
        if any(lists.testimony.denials(*one) > LIARS for one in nights):  # Six answers were enough for all else.
            await lists.ask_all((*lists.holders.servers, *self._membership.all_former(lists.index)))
        testimony = Testimony(lists.listings.values(), whole)
        ends = ((one, testimony.outlived_from(testimony.numbered(one))) for one in lists.holds)
        shortfall.outlived = {one: night for one, night in ends if night < NEVER}
        shortfall.named = shortfall.outlived.keys() & lists.offers.keys()

        def left(one: Kept) -> Nights:
            return testimony.until_outlived(Version(one.sequence, one.id), one.nights)

        if any(left(one) != one.nights for one in versions):
            async with KeptList.changing(self._shares, lists.index) as kept:
                await self._settler.settle(kept)
                for entry in kept.entries.copy():
                    if (rest := left(entry.kept)) != entry.kept.nights:
                        kept.release(entry, rest)
                await kept.tidy(keeping.erased_below(state))
            self._holds.sync_soon()

    def _adopt_arrivals(self, lists: VouchedLists, own: KeptList) -> None:
        """Holders that list no version have yet to be refilled, and so contradict nothing."""
        listers = len({key for offer in lists.offers.values() for key in offer.by_server})
        times_us = self._holds.signed_times_us(lists.index).union(entry.kept.time_us for entry in own.entries)
        for time_us in times_us.intersection(lists.arrivals_s).difference(own.stored.arrivals):
            ages_s = [lists.clocks_s[key] - at_s for key, at_s in lists.arrivals_s[time_us].items()]
            if (at_s := keeping.arrival_date_s([lists.asked_s - age_s for age_s in ages_s], listers)) is not None:
                self._holds.arrivals.setdefault(lists.index, {}).setdefault(time_us, max(0, at_s))
                self._holds.queue(lists.index, hurried=True)

    async def _read_again(self, lists: VouchedLists) -> None:
        """Raises UnreadError unless the disk now reads, or four others have each version. Those are then fetched.

        This server has ceased to list any as whole before it asked, so holders never count on each other for this.
        """
        index = lists.index
        current = {header.id for header in (await self._store.load(index)).headers()}
        offers = [lists.sources(one) for one in lists.offers | lists.holds if one in lists.offers or one not in current]
        whole = {offer.id for offer in offers if sum(one.is_whole for one in offer.by_server.values()) > LIARS}
        own = {copy.header.id for copy, _ in self._holds.unshelved(index)}
        try:
            own |= {entry.kept.id for entry in (await KeptList.read(self._shares, index)).entries}
        except UnreadError:
            own |= {offer.id for offer in offers if len(offer.by_server) >= NEEDED_SHARES - 1}
        is_replaceable = lists.has_quorum and bool(own) and own <= whole
        errors = self._store.read_errors
        async with KeptList.changing(self._shares, index, is_replaceable=is_replaceable) as kept:
            await kept.check()
            await self._settler.settle(kept)
        if not is_replaceable and self._store.read_errors > errors and self._holds.unshelved(index):
            raise UnreadError
        self._holds.unread.discard(index)

    async def _thin(self, lists: VouchedLists, share: int, tried: set[bytes]) -> list[Header]:
        """The versions that are lacking here and that too few list to vouch for them, if saved headers name them."""
        newest = (await self._store.load(lists.index)).newest()
        if newest and newest.history and newest.history.kept != NO_NAME:
            await lists.ask_all(lists.holders.servers)  # The three that have one may be the last to answer.
        thin = {offer.id for offer in lists.offers.values() if not offer.is_vouched} - tried
        thin -= {copy.header.id for copy, _ in self._holds.unshelved(lists.index) if copy.share == share}
        if not (thin and thin - {entry.kept.id for entry in (await KeptList.read(self._shares, lists.index)).entries}):
            return []
        state = await self._store.load(lists.index)
        names = ((header.id, header.history.kept) for header in state.headers() if header.history)
        floor_id = state.floor().id
        believed = await lists.believed(name for by, name in names if by == floor_id or floor_id.startswith(name))
        return [
            header
            for header in believed
            if header.id in thin and len(lists.offers[header.id].by_server) >= NEEDED_SHARES * bool(header.chunks)
        ]

    async def _staying(self, lists: VouchedLists, headers: list[Header], shortfall: Shortfall) -> list[Header]:
        """Without those that are too many. Their holders are about to drop them, or have missed a higher one."""
        state = await self._store.load(lists.index)
        held, own = self._holds.held(lists.index), await KeptList.read(self._shares, lists.index)
        headers = [header for header in headers if header.id in lists.offers or not header.deleted]
        if not ((newest := state.newest()) and newest.history):
            return headers
        known = {header.id: _offered(header, lists) for header in headers}
        known |= {copy.header.id: Kept.of(copy.header, *ending) for copy, ending in held if ending}
        known |= {entry.kept.id: entry.kept for entry in own.entries}
        versions = sorted((one for one in known.values() if one.sequence < newest.sequence), key=_sequence)
        surplus = set(keeping.surplus(versions, newest.history.time_us, own.now_s))
        surplus = {version for version in surplus if not lists.to_adopt(version).last}
        shortfall.declined |= dict.fromkeys(surplus, Custody.GAVE_WAY)
        return [header for header in headers if header.id not in surplus]

    async def _take_all(self, lists: VouchedLists, headers: list[Header], share: int, shortfall: Shortfall) -> Result:
        shortfall.versions = len(headers)
        if headers and lists.has_quorum:
            shortfall.until = shortfall.until or headers[-1].sequence
        result = Result.DONE
        for end in range(len(headers), 0, -BATCH_VERSIONS):
            batch = headers[max(0, end - BATCH_VERSIONS) : end]
            if (found := await self._take(lists, batch[::-1], share, shortfall)) is not Result.DONE:
                result = found
        return result

    async def _lacking(self, lists: VouchedLists, own: KeptList, share: int, tried: set[bytes]) -> list[Offer]:
        """A version that has only rotted here needs nobody to vouch for it."""
        held = [copy for copy, ending in self._holds.held(lists.index) if ending]
        if own.card != self._store.archive.card(lists.index):
            own = await KeptList.read(self._shares, lists.index)
        state = await self._store.load(lists.index)  # That also loads its anchor.
        if not own.anchor() and own.stored.anchor:
            own.lose(own.stored.anchor)
        is_whole = {entry.kept.id: entry.is_whole for entry in own.entries if own.stored.share == share}
        is_whole = {copy.header.id: not copy.missing for copy in held if copy.share == share} | is_whole
        offers = (offer for offer in lists.offers.values() if not (is_whole.get(offer.id) or offer.id in tried))
        wanted = [o.id for o in offers if o.is_vouched or (o.id in is_whole and len(o.by_server) >= NEEDED_SHARES)]
        is_whole |= {copy.header.id: True for copy in state.copies if copy.share == share and not copy.missing}
        wanted += (one for one in lists.holds if lists.to_adopt(one).last and not (is_whole.get(one) or one in tried))
        return [lists.sources(version) for version in dict.fromkeys(wanted)]

    async def _take(self, lists: VouchedLists, headers: list[Header], share: int, shortfall: Shortfall) -> Result:
        """One batch, newest first."""
        async with KeptList.changing(self._shares, lists.index) as kept:
            state = await self._store.load(lists.index)
            current = kept.anchor() if kept.stored.share == share else None
            if not (headers and current and not current.missing and headers[0].sequence < current.header.sequence):
                current = await self._settler.settle(kept, share)
            if kept.stored.share != share:
                return Result.SWAPPING
            if not current or current.missing:
                if not (shortfall.is_stalled and headers):
                    return Result.EARLY
                current = None
            result, adoptees, rotten = Result.DONE, list[_Adoptee](), list[tuple[Entry, _Origin]]()
            for header in headers:
                offer = lists.sources(header.id)
                if lists.to_adopt(header.id).last and not header.deleted:
                    source, copy = self._origin(header, lists, share, shortfall), state.copy(header.id, share)
                    if entry := kept.find(header.id):
                        rotten.append((entry, source))
                    elif copy and not copy.missing:
                        continue
                    elif _may_come(state, header, share) and not shortfall.is_stalled:
                        result = Result.EARLY
                    else:
                        adoptees.append(_Adoptee(source, _offered(header, lists), _size(offer)))
                elif header.id not in lists.offers:
                    continue  # It was wanted only as a hold, and answers that came since have shown otherwise.
                elif not current:
                    result = Result.EARLY
                elif header.sequence >= current.header.sequence:
                    is_held = state.copy(header.id, share) and header.version >= state.floor()
                    if header.sequence <= shortfall.until and not is_held:
                        result = Result.EARLY
                elif entry := kept.find(header.id):
                    rotten.append((entry, self._origin(header, lists, share, shortfall)))
                elif header.sequence >= keeping.erased_below(state):
                    source = self._origin(header, lists, share, shortfall)
                    adoptees += self._admitted(kept, source, lists, adoptees, shortfall)
            with self._holds.holding(current):
                kept.stored.anchor = current.header.id if current else kept.stored.anchor
                filled = await together((self._fill(kept, *one, shortfall) for one in rotten), VERSIONS_AT_ONCE)
                failed = filled.count(False) + await self._adopt(kept, adoptees, current, shortfall)
                await kept.tidy(keeping.erased_below(state))
                kept.put()
        if adoptees:
            await self._space.adopted(kept.stored.owner)
        shortfall.versions -= len(headers) - len(rotten) - len(adoptees)
        return Result.FAILED if failed else result

    def _admitted(
        self, kept: KeptList, source: _Origin, lists: VouchedLists, others: list[_Adoptee], shortfall: Shortfall
    ) -> list[_Adoptee]:
        """The version, if it is to be adopted besides those others."""
        header, now_s = source.header, kept.now_s
        present: list[Entry | _Adoptee] = [*kept.entries, *others]
        version, offer = _offered(header, lists), lists.offers[header.id]
        versions = sorted([version, *(one.kept for one in present)], key=_sequence)
        at = versions.index(version)
        next_us = versions[at + 1].time_us if versions[at + 1 :] else kept.stored.current_us
        ended_s = version.ended_s - version.earlier_s if version.is_seen else max(next_us, version.time_us) // 10**6
        if version.expires_s <= now_s or keeping.is_lapsing(offer.ages_s, now_s - ended_s, version.days):
            return []
        size = _size(offer)
        added = size + sum(one.size for one in present) - (kept.card.kept_bytes if kept.card else 0)
        rank = keeping.spared(versions, kept.newest, now_s).get(at, keeping.rank(version, next_us))
        objection = self._space.objection(header, added, rank)
        if objection is None or version.is_held(now_s):
            return [_Adoptee(source, version, size)]
        shortfall.declined[header.id] = objection
        return []

    async def _adopt(self, kept: KeptList, adoptees: list[_Adoptee], current: Copy | None, shortfall: Shortfall) -> int:
        """Returns how many could not be had."""
        coming = {one.kept.id: one for one in adoptees}

        def base_of(version: Kept) -> bytes:
            """A held version lies only on whole ones, since a thief's may never be completed."""
            entries = kept.whole() if version.nights.last else kept.entries
            known = [*(entry.kept for entry in entries), *(one.kept for one in coming.values())]
            if later := [(one.sequence, one.id) for one in known if one.sequence > version.sequence]:
                return min(later)[1]
            return current.header.id if current and current.header.sequence > version.sequence else b""

        async def fetch(one: _Adoptee, base_id: bytes) -> tuple[bytes, Undo] | Exception:
            try:
                async with self._turns:
                    base = self._shares.side(current) if current and base_id else None
                    if entry := kept.find(base_id):
                        base = (await kept.view(entry)).side
                    elif base_id in coming:
                        base = coming[base_id].source.named.side
                    undo = await self._fetch(kept, one.source, base, first_chunks(MAX_CHUNKS))
            except (FetchError, Refusal, MiscodedError, NoRoomError) as error:
                return error
            shortfall.versions -= not undo.lost()
            return base_id if base and base.header.chunks else b"", undo

        bases, failed = [base_of(one.kept) for one in adoptees], 0
        fetched = await together(map(fetch, adoptees, bases), VERSIONS_AT_ONCE)
        for one, planned, outcome in zip(adoptees, bases, fetched, strict=True):
            if (base_id := base_of(one.kept)) != planned:  # The version after it could not be had.
                shortfall.versions += not (isinstance(outcome, Exception) or outcome[1].lost())
                outcome = await fetch(one, base_id)
            del coming[one.kept.id]
            if isinstance(outcome, Exception):
                failed += isinstance(outcome, FetchError | Refusal)
                if isinstance(outcome, NoRoomError):
                    failed += bool(one.kept.nights.last)
                    shortfall.declined[one.kept.id] = Custody.NO_ROOM
            else:
                await kept.add(one.source.header, one.kept.ending, *outcome)
                failed += bool(outcome[1].lost())
        return failed

    async def _fill(self, kept: KeptList, entry: Entry, source: _Origin, shortfall: Shortfall) -> bool:
        """False if it is worth another try."""
        try:
            async with self._turns:
                undo = await kept.salvaged(stored := await kept.undo(entry))
                if not (lost := undo.lost()):
                    await kept.amend(entry, undo)
                else:
                    base = await self._whole_base(kept, entry, undo)
                    filled = await self._fetch(kept, source, base, lost)
                    if (left := filled.lost()) - lost or (left and kept.has_unread(stored)):
                        return False
                    # That leaves out what the base has, or without one the holes and what lies beyond the end.
                    tips = {node: tip for node, tip in undo.tips.items() if not (base and tip.is_lost)}
                    rest = Undo({node: Tip(EMPTY) if tip.is_lost else tip for node, tip in tips.items()})
                    await kept.amend(entry, Undo(stacked([filled, rest]).tips, undo.windows | filled.windows))
                    if left:
                        return False
        except (FetchError, Refusal, MiscodedError, NoRoomError) as error:
            return not isinstance(error, FetchError | Refusal)
        shortfall.versions -= 1
        return True

    async def _whole_base(self, kept: KeptList, entry: Entry, undo: Undo) -> Side | None:
        """A version that came as a change lacks whole subtrees, of which its base may have nearly all.

        None if a lost tip lies over rotten records, which would show again without it.
        """
        if any(tip.is_lost and undo.tip_over((node[0] + 1, node[1] >> 1)) for node, tip in undo.tips.items()):
            return None
        if (anchor := kept.anchor()) and anchor.header.id == entry.base and not anchor.missing:
            return self._shares.side(anchor)
        base = kept.find(entry.base)
        return (await kept.view(base)).side if base and base in kept.whole() else None

    def _origin(self, header: Header, lists: VouchedLists, share: int, shortfall: Shortfall) -> _Origin:
        offer = lists.sources(header.id)
        fetcher, asking = KeptFetcher(self._peers, header, offer), asyncio.Lock()
        fetcher.thrifty = True
        host, inward = self._peers.host, self._budget.inward
        began_at = cache(host.now)  # So that versions finish one by one.
        live = len({listed.share for listed in offer.by_server.values()})
        by_danger = danger.rank(header.index, share, live, ())

        def rank() -> int:
            return min(by_danger, danger.SAVABLE - 1) if shortfall.is_demanded else by_danger

        def chore() -> Chore:
            return Chore.ASKED if shortfall.is_demanded else Chore.HISTORY

        async def hashes(nodes: Sequence[Node]) -> dict[Node, bytes]:
            async with asking:  # The version before it wants the same ones at the same time.
                if not all(map(fetcher.find, nodes)):
                    await self._budget.turn(chore(), 1, rank())
                return await fetcher.hashes(nodes)

        async def in_turn(fetch: Callable[[int, int], Awaitable[bytes]], first: int, count: int) -> bytes:
            size = NEEDED_SHARES * count * RECORD_BYTES
            try:
                async with inward.transfer(size, rank(), began_at(), _TURN_S, chore()):
                    if inward.take_timing():
                        time_soon(self._peers, inward, host.random.choice(fetcher.listed)[0])
                    return await fetch(first, count)
            except TimeoutError:
                raise FetchError("other repairs have gone first for too long") from None

        async def records(first: int, count: int) -> bytes:
            sealed = decoded(await fetcher.records(first, count), closed=bool(header.history))
            return chunks.records(chunks.encode(sealed), share)

        async def pooled(own: list[Source]) -> Source:
            if not lists.to_adopt(header.id).last:
                return borrowed(named.side, share, {share: own})
            await lists.ask_all(self._membership.all_former(header.index))
            others = await lenders_elsewhere(lists, header)
            found = borrowed(named.side, share, {**others, share: [*own, *others.get(share, ())]})
            return found._replace(records=partial(in_turn, found.records))

        named = Source(Side(header, hashes), partial(in_turn, records), _BLOBS_AT_ONCE)
        return _Origin(named, pooled)

    async def _fetch(self, kept: KeptList, source: _Origin, base: Side | None, wanted: ChunkSet) -> Undo:
        """If too few servers have some chunk, the undo has only what could be borrowed.

        A share of a miscoded version can be had only from its former holder, who could otherwise not leave.
        """
        keep = self._space.keeping(kept)
        try:
            return await difference(source.named, base, wanted, keep)
        except (RottenError, MiscodedError):
            undo = await difference(await source.pooled(await self._lenders(kept, source.header)), base, wanted, keep)
            if undo.places():
                return undo
            raise

    async def _lenders(self, kept: KeptList, header: Header) -> list[Source]:
        """What this server has of a version and of those before it. On the shelf, back to the first that is whole."""
        held = (copy for copy, _ in reversed(self._holds.held(kept.index)) if copy.share == kept.stored.share)
        lenders = [source_of(self._shares, copy) for copy in held if copy.header.sequence <= header.sequence]
        for entry in [entry for entry in reversed(kept.entries) if entry.kept.sequence <= header.sequence]:
            with suppress(Refusal):
                view = await kept.view(entry)
                lenders.append(Source(view.side, view.bare_records))
            if entry.is_whole:
                break
        return lenders
