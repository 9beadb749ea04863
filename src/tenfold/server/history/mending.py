"""Repairing, handing over and scrubbing earlier versions, with no key.

Holders of a group compare digests of their lists: soon after the group changes, and then ever more rarely. For a file
that differs, a holder asks for all lists and adopts what four have. It rebuilds only the chunks in which each version
differs from the next that it has. All this waits until the current version is whole.
"""

import asyncio
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from tenfold.base.tasks import Tasks
from tenfold.base.waiting import wait
from tenfold.format import chunks, tree
from tenfold.format.chunks import MAX_CHUNKS, NEEDED_SHARES, RECORD_BYTES, TOTAL_SHARES
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.diff import Side
from tenfold.peers.fetch import MiscodedError, decoded
from tenfold.peers.gathering import FetchError
from tenfold.peers.kept import KeptFetcher, Lists, Offer
from tenfold.protocol.file import keeping
from tenfold.protocol.file.chunk_set import ChunkSet, first_chunks
from tenfold.protocol.file.keeping import Kept
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.file.state import Copy
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire import features
from tenfold.protocol.wire.history_messages import BINS, DIGEST_BYTES, MAX_DIGESTS, CompareKept, KeptDigests, MendKept
from tenfold.protocol.wire.messages import Done, Refused
from tenfold.server.history.keeper import SETTLE_S, Keeper
from tenfold.server.history.lists import Entry, KeptList
from tenfold.server.history.space import NoRoomError, Space
from tenfold.server.history.undo import Source, Undo, difference, stacked
from tenfold.server.limits.budget import Chore
from tenfold.server.membership import Membership
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError, StoreError, Urgency

COMPARE_S = 5.0, 3600.0
"""A group's comparisons are twice as far apart each time, within these bounds."""
MAX_WANTED = 1 << 15
"""A later comparison finds the rest."""
HAND_OVER_TRIES = 8
_ANSWER_S = 20.0
_FILE_COST = 12
_SYNCED_FILES = 64


class Mender:
    def __init__(self, shares: Shares, membership: Membership, keeper: Keeper, space: Space) -> None:
        self._shares, self._membership, self._keeper, self._space = shares, membership, keeper, space
        self._peers, self._store, self._archive = shares.peers, shares.store, shares.store.archive
        self._wanted: dict[bytes, None] = {}
        self._compared: dict[Group, tuple[float, float]] = {}
        """When each is next due, and the gap before that."""
        self._running: Tasks[object] = Tasks()
        self._mended: dict[bytes, asyncio.Future[bool]] = {}
        self._failures = Counter[bytes]()
        self._wake = asyncio.Event()
        membership.on_change(self._on_change)
        membership.on_roster(lambda _: self._wake.set())

    def want(self, index: bytes) -> None:
        if len(self._wanted) < MAX_WANTED:
            self._wanted[index] = None

    async def close(self) -> None:
        await self._running.close()

    def _on_change(self, group: Group) -> None:
        self._compared.pop(group, None)

    # ---- Finding what is missing ----

    async def run(self) -> None:
        with suppress(StoreError), self._store.working_for(Urgency.REPAIR):
            while features.HISTORY not in self._membership.roster.features:
                self._wake.clear()
                await self._wake.wait()
            while True:
                await asyncio.sleep(COMPARE_S[0])
                for number, index in enumerate(list(self._wanted), 1):
                    await self._membership.budget.turn(Chore.REPAIR, _FILE_COST, TOTAL_SHARES)
                    self._wanted.pop(index)
                    await self._start(index, ())
                    if not (number % _SYNCED_FILES and self._wanted):
                        with suppress(DiskFullError):
                            await self._keeper.sync()
                await self._compare_due()

    async def _compare_due(self) -> None:
        now = self._peers.host.now
        self._compared = {seat.group: self._compared.get(seat.group, (0, 0)) for seat in self._membership.held()}
        for group, (due_at, gap_s) in list(self._compared.items()):
            if due_at <= now():
                gap_s = min(max(2 * gap_s, COMPARE_S[0]), SETTLE_S if len(self._wanted) >= MAX_WANTED else COMPARE_S[1])
                self._compared[group] = now() + gap_s, gap_s
                bins = await self._bins(group)
                for key in self._membership.present(self._membership.seat_of(group).holders).values():
                    await self._compare(key, CompareKept(group, bins))

    async def _compare(self, key: bytes, request: CompareKept) -> None:
        for _ in range(MAX_WANTED // MAX_DIGESTS * TOTAL_SHARES):
            if not isinstance(reply := await self._peers.ask(key, request, _ANSWER_S), KeptDigests):
                return
            for index, digest in reply.files:
                if request.group.holds(index) and not ((card := self._archive.card(index)) and card.digest == digest):
                    self.want(index)
            if len(reply.files) < MAX_DIGESTS:
                return
            request = CompareKept(request.group, request.bins, reply.files[-1][0])

    async def _bins(self, group: Group) -> bytes:
        bins = [0] * BINS
        async for card in self._archive.cards(group.lo, group.hi):
            bins[card.file[-1]] ^= card.digest
        return b"".join(digest.to_bytes(DIGEST_BYTES) for digest in bins)

    async def compare(self, peer: Connection, request: CompareKept) -> KeptDigests:
        if peer.admission.role != Role.SERVER:
            raise Refusal(Reason.NOT_ADMITTED, "only a server may ask that")
        own, files = await self._bins(request.group), list[tuple[bytes, int]]()
        if own != request.bins:
            async for card in self._archive.cards(request.group.lo, request.group.hi):
                part = slice(card.file[-1] * DIGEST_BYTES, (card.file[-1] + 1) * DIGEST_BYTES)
                if card.file > request.after and own[part] != request.bins[part] and len(files) < MAX_DIGESTS:
                    files.append((card.file, card.digest))
        return KeptDigests(files)

    async def scrub(self, index: bytes) -> tuple[int, Mapping[int, int]]:
        """Reads all that a file has on the shelf. Returns how many bytes those were, and what it uses now."""
        async with KeptList.changing(self._shares, index) as kept:
            await kept.tidy(keeping.erased_below(await self._store.load(index)))
            count = len(kept.entries)
            kept.check_anchor()
            size = await kept.check()
            if sum(entry.is_whole for entry in kept.entries) < max(1, count):
                self.want(index)
        return size, kept.used

    # ---- Handing over ----

    async def is_handed_over(self, index: bytes, share: int, holder: bytes) -> bool:
        """Before a share is freed. Versions that its new holder keeps failing to get do not hold that up for ever."""
        card = self._archive.card(index)
        if not ((card and card.share == share) or self._keeper.held(index)):
            return True
        reply = await self._peers.ask(holder, MendKept(index), 2 * _ANSWER_S)
        self._failures[index] += isinstance(reply, Refused) and reply.reason != Reason.BUSY
        if is_done := isinstance(reply, Done) or self._failures[index] >= HAND_OVER_TRIES:
            del self._failures[index]
        return is_done

    async def mend_now(self, peer: Connection, request: MendKept) -> Done:
        sender, group = peer.admission.key, self._membership.seat(request.index).group
        if len(self._running) > _SYNCED_FILES:
            raise Refusal(Reason.BUSY, "too many files' earlier versions are being fetched")
        ended = asyncio.Event()
        mended = self._start(request.index, (sender,) * self._membership.roster.has_sat(sender, group))
        mended.add_done_callback(lambda _: ended.set())
        await wait(ended, _ANSWER_S)
        if not mended.done():
            raise Refusal(Reason.BUSY, "its earlier versions are still being fetched")
        if not mended.result():
            raise Refusal(Reason.INCOMPLETE, "some of its earlier versions could not be fetched")
        await self._keeper.sync()
        return Done()

    # ---- Mending one file ----

    def _start(self, index: bytes, more_sources: tuple[bytes, ...]) -> asyncio.Future[bool]:
        async def mend() -> None:
            is_done = False
            try:
                with suppress(FetchError, Refusal, DiskFullError, StoreError), self._store.working_for(Urgency.REPAIR):
                    is_done = await self._mend(index, more_sources)
            finally:
                self._mended.pop(index).set_result(is_done)

        if index not in self._mended:
            self._mended[index] = asyncio.get_running_loop().create_future()
            self._running.start(self._mended[index], mend())
        return asyncio.shield(self._mended[index])

    async def _mend(self, index: bytes, more_sources: tuple[bytes, ...]) -> bool:
        """Whether it has all that it will take."""
        seat = self._membership.seat(index)
        share, state = seat.share, await self._store.load(index)
        if share is None or all(copy.share != share or copy.missing for copy in state.copies):
            return False
        lists = Lists(self._peers, index)
        await lists.ask((*seat.holders, *self._membership.former(index), *more_sources))
        if not all(offer.is_vouched for offer in lists.offers.values()):
            await lists.ask(key for key in seat.stand_ins if key not in lists.replies)
        own = await KeptList.read(self._shares, index)
        whole = {entry.kept.id for entry in own.entries if entry.is_whole and own.stored.share == share}
        whole |= {copy.header.id for copy, _ in self._keeper.held(index) if copy.share == share}
        if not (offers := [offer for offer in lists.offers.values() if offer.is_vouched and offer.id not in whole]):
            return lists.has_quorum
        headers = await lists.headers(offers)
        async with KeptList.changing(self._shares, index) as kept:
            state = await self._store.load(index)
            current = await self._keeper.settle(kept, share)
            if kept.stored.share != share:
                if state.final_deletion():
                    kept.entries.clear()
                return (
                    True  # It first has to hand its own share over, and two such servers must not wait for each other.
                )
            if not current or current.missing or current.header.version < state.floor():
                return False
            with self._keeper.holding(current):
                wanted = [
                    one for one in headers if keeping.erased_below(state) <= one.sequence < current.header.sequence
                ]
                is_done = await self._take_all(kept, wanted, lists.offers, current)
                kept.put()
                return is_done

    async def _take_all(self, kept: KeptList, headers: list[Header], offers: dict[bytes, Offer], current: Copy) -> bool:
        is_done = True
        for header in reversed(headers):
            kept.stored.anchor = current.header.id
            try:
                if entry := kept.find(header.id):
                    await self._fill(kept, entry, self._rebuilt(header, offers[header.id], current.share))
                elif (ended_s := self._ended_s(kept, header, offers[header.id])) is not None:
                    await self._adopt(kept, self._rebuilt(header, offers[header.id], current.share), ended_s, current)
            except (MiscodedError, NoRoomError):
                pass
            except (FetchError, Refusal):
                is_done = False
        return is_done

    def _ended_s(self, kept: KeptList, header: Header, offer: Offer) -> int | None:
        """When the version was replaced, if it is to be adopted."""
        now_s, age_s = kept.now_s, keeping.vouched_age_s(offer.ages_s)
        version = Kept.of(header, now_s - (age_s or 0))
        versions = sorted([version, *(entry.kept for entry in kept.entries)], key=lambda one: one.sequence)
        at = versions.index(version)
        next_us = versions[at + 1].time_us if versions[at + 1 :] else kept.stored.current_us
        if version.expires_s <= now_s or keeping.is_lapsing(offer.ages_s, now_s - next_us // 10**6, version.days):
            return None
        size = sorted(listed.size for listed in offer.by_server.values())[-LIARS - 1]
        size += sum(entry.size for entry in kept.entries) - (kept.card.kept_bytes if kept.card else 0)
        fits = len(versions) <= keeping.MAX_VERSIONS and self._space.has_room(header, size)
        return version.ended_s if fits or keeping.guarded(versions, now_s) == at else None

    async def _adopt(self, kept: KeptList, source: Source, ended_s: int, current: Copy) -> None:
        header = source.side.header
        later = next((entry for entry in kept.entries if entry.kept.sequence > header.sequence), None)
        base = (await kept.view(later)).side if later else self._shares.side(current)
        undo = await difference(source, base, first_chunks(MAX_CHUNKS), self._space.keeping(kept))
        await kept.add(header, ended_s, base.header.id if base.header.chunks else b"", undo)

    async def _fill(self, kept: KeptList, entry: Entry, source: Source) -> None:
        undo = await kept.undo(entry)
        if lost := ChunkSet.of(tree.span_of(node) for node, tip in undo.tips.items() if tip.is_lost):
            filled = await difference(source, None, lost, self._space.keeping(kept))
            await kept.amend(entry, Undo(stacked([filled, undo]).tips, undo.windows | filled.windows))

    def _rebuilt(self, header: Header, offer: Offer, share: int) -> Source:
        fetcher = KeptFetcher(self._peers, header, offer)
        fetcher.thrifty = True
        return Source(Side.of(fetcher), partial(self._records, fetcher, share))

    async def _records(self, fetcher: KeptFetcher, share: int, first: int, count: int) -> bytes:
        size, now = NEEDED_SHARES * count * RECORD_BYTES, self._peers.host.now()
        try:
            async with self._membership.budget.inward.transfer(size, TOTAL_SHARES, now, COMPARE_S[1]):
                return chunks.records(chunks.encode(decoded(await fetcher.records(first, count), closed=True)), share)
        except TimeoutError:
            raise FetchError("other repairs have gone first for too long") from None
